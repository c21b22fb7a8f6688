package workload

import (
	"math"
	"math/bits"
)

// random is a SplitMix64 generator. Its state is one word, so each span can carry the seed of its own
// attributes and be encoded alone, in any request, with the same bytes.
type random uint64

// deriveRandom returns a generator whose sequence depends on all of keys.
func deriveRandom(keys ...uint64) random {
	var source random
	for _, key := range keys {
		source = random(source.drawUint64() ^ key)
	}
	return random(source.drawUint64())
}

func (source *random) drawUint64() uint64 {
	*source += 0x9e3779b97f4a7c15
	value := uint64(*source)
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// drawIndex returns a value in [0, count).
func (source *random) drawIndex(count int) int {
	high, _ := bits.Mul64(source.drawUint64(), uint64(count))
	return int(high)
}

// drawFraction returns a value in [0, 1).
func (source *random) drawFraction() float64 {
	return float64(source.drawUint64()>>11) / (1 << 53)
}

// drawLogNormal returns a value whose logarithm is normal, by the Box-Muller transform.
func (source *random) drawLogNormal(median, sigma float64) float64 {
	radius := math.Sqrt(-2 * math.Log(1-source.drawFraction()))
	return median * math.Exp(sigma*radius*math.Cos(2*math.Pi*source.drawFraction()))
}

func drawElement[Element any](source *random, elements []Element) Element {
	return elements[source.drawIndex(len(elements))]
}

// computeEvenFraction returns element index of a low-discrepancy sequence in [0, 1). Thresholds on it
// give accurate shares over few elements. Sequences with different primes are independent.
func computeEvenFraction(index int, prime float64) float64 {
	_, fraction := math.Modf(float64(index+1) * math.Sqrt(prime))
	return fraction
}

// computeZipfShares returns the probabilities of ranks 0 to count-1.
func computeZipfShares(count int, exponent float64) []float64 {
	shares := make([]float64, count)
	var total float64
	for rank := range shares {
		shares[rank] = math.Pow(float64(rank+1), -exponent)
		total += shares[rank]
	}
	for rank := range shares {
		shares[rank] /= total
	}
	return shares
}

// computeZipfRank maps fraction in [0, 1) to a rank in [0, count). It inverts the continuous
// approximation of the Zipf distribution, which needs no table for millions of customers.
func computeZipfRank(fraction float64, count int, exponent float64) int {
	low, high := 0.5, float64(count)+0.5
	var position float64
	if power := 1 - exponent; power == 0 {
		position = low * math.Pow(high/low, fraction)
	} else {
		position = math.Pow((1-fraction)*math.Pow(low, power)+fraction*math.Pow(high, power), 1/power)
	}
	return min(int(position-low), count-1)
}
