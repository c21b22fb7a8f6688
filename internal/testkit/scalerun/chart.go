package scalerun

import (
	"errors"
	"fmt"
	"html"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/spanfold/spanfold/internal/testkit/workload/load"
)

// ChartOptions is the command line that draws CSV files.
type ChartOptions struct {
	Files []string `arg:"" type:"existingfile" help:"The CSV files of a run."`
}

// Sizes in pixels.
const (
	plotLeft, plotWidth, legendWidth = 60, 680, 180
	titleHeight, plotHeight          = 28, 110
	panelHeight                      = titleHeight + plotHeight + 24
)

// chartPanel draws the series of one metric.
type chartPanel struct {
	metric, title string
	unit          float64
	isMaximum     bool // The files' values for one time combine to their maximum, and otherwise to their sum.
	isLogarithmic bool
}

var chartPanels = []chartPanel{
	{metric: load.MetricSpanRate, title: "Thousands of spans per second", unit: 1e3},
	{metric: metricCores, title: "Cores in use", unit: 1},
	{metric: metricPrivateBytes, title: "Private memory, GiB", unit: 1 << 30},
	{metric: metricSentBytes, title: "Sent over the network, MB/s", unit: 1e6},
	{metric: load.MetricAckSeconds, title: "Ack latency, worst shard, ms", unit: 1e-3, isMaximum: true, isLogarithmic: true},
	{metric: metricSettling, title: "Settling delay: seconds since the window's end", unit: 1, isMaximum: true},
}

var seriesColors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"}

// panelValues holds values by series and Unix time.
type panelValues map[string]map[int64]float64

type chart struct {
	valuesByMetric      map[string]panelValues
	firstTime, lastTime int64
	svg                 strings.Builder
}

// DrawChart returns an SVG document with one panel per metric.
func DrawChart(options *ChartOptions) (fmt.Stringer, error) {
	drawn := chart{valuesByMetric: map[string]panelValues{}, firstTime: math.MaxInt64}
	for _, panel := range chartPanels {
		drawn.valuesByMetric[panel.metric] = panelValues{}
	}
	rows, err := readRows(options.Files)
	if err != nil {
		return nil, err
	}
	for _, current := range rows {
		for _, panel := range chartPanels {
			if panel.metric == current.metric {
				drawn.addValue(panel, current.series, current.unixSeconds, current.value/panel.unit)
			}
		}
	}
	if drawn.lastTime <= drawn.firstTime {
		return nil, errors.New("the files have rows for fewer than two times")
	}
	fmt.Fprintf(&drawn.svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" `+
		`font-size="12"><rect width="100%%" height="100%%" fill="white"/>`+"\n",
		plotLeft+plotWidth+legendWidth, len(chartPanels)*panelHeight)
	for index, panel := range chartPanels {
		fmt.Fprintf(&drawn.svg, `<g transform="translate(%d %d)">`+"\n", plotLeft, index*panelHeight+titleHeight)
		drawn.drawPanel(panel)
		drawn.svg.WriteString("</g>\n")
	}
	drawn.svg.WriteString("</svg>")
	return &drawn.svg, nil
}

func (drawn *chart) addValue(panel chartPanel, series string, unixSeconds int64, value float64) {
	values := drawn.valuesByMetric[panel.metric]
	if values[series] == nil {
		values[series] = map[int64]float64{}
	}
	if panel.isMaximum {
		values[series][unixSeconds] = max(values[series][unixSeconds], value)
	} else {
		values[series][unixSeconds] += value
	}
	drawn.firstTime, drawn.lastTime = min(drawn.firstTime, unixSeconds), max(drawn.lastTime, unixSeconds)
}

// computeTickStep returns 1, 2 or 5 times a power of 10, such that at most 5 steps cover maximum.
func computeTickStep(maximum float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(maximum/5)))
	for _, factor := range []float64{1, 2, 5} {
		if 5*factor*power >= maximum {
			return factor * power
		}
	}
	return 10 * power
}

func (drawn *chart) drawText(x, y float64, attributes, text string) {
	fmt.Fprintf(&drawn.svg, `<text x="%.0f" y="%.0f" %s>%s</text>`+"\n", x, y, attributes, html.EscapeString(text))
}

func (drawn *chart) drawPanel(panel chartPanel) {
	values, maximum := drawn.valuesByMetric[panel.metric], 1e-3
	for _, points := range values {
		for unixSeconds, value := range points {
			if panel.isLogarithmic {
				points[unixSeconds] = math.Log10(max(1, value))
			}
			maximum = max(maximum, points[unixSeconds])
		}
	}
	step, minutes := computeTickStep(maximum), float64(drawn.lastTime-drawn.firstTime)/60
	if panel.isLogarithmic {
		step = 1
	}
	stepCount := math.Ceil(maximum / step)
	computeY := func(value float64) float64 { return plotHeight * (1 - value/step/stepCount) }

	drawn.drawText(0, -10, `font-weight="bold"`, panel.title)
	for tick := 0.0; tick <= stepCount; tick++ {
		label := tick * step
		if panel.isLogarithmic {
			label = math.Pow(10, tick)
		}
		fmt.Fprintf(&drawn.svg, `<path d="M0 %.0fh%d" stroke="#ddd"/>`, computeY(tick*step), plotWidth)
		drawn.drawText(-6, computeY(tick*step)+4, `text-anchor="end"`, fmt.Sprintf("%.6g", label))
	}
	for minute := 0.0; minute <= minutes; minute += computeTickStep(minutes / 2) {
		drawn.drawText(plotWidth*minute/minutes, plotHeight+16, `text-anchor="middle"`, fmt.Sprintf("%.3g min", minute))
	}
	for index, series := range slices.Sorted(maps.Keys(values)) {
		color := seriesColors[index%len(seriesColors)]
		drawn.drawText(plotWidth+12, float64(12+16*index), `fill="`+color+`"`, series)
		fmt.Fprintf(&drawn.svg, `<polyline fill="none" stroke="%s" stroke-width="1.5" points="`, color)
		for _, unixSeconds := range slices.Sorted(maps.Keys(values[series])) {
			x := plotWidth * float64(unixSeconds-drawn.firstTime) / 60 / minutes
			fmt.Fprintf(&drawn.svg, "%.1f,%.1f ", x, computeY(values[series][unixSeconds]))
		}
		drawn.svg.WriteString("\"/>\n")
	}
}
