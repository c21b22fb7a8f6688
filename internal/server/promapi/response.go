package promapi

import (
	"net/http"

	jsoniter "github.com/json-iterator/go"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/jsonutil"
)

const flushBytes = 64 << 10

// response is the body of a successful request.
type response struct {
	Data            any // A parser.Value, or any value that encodes as JSON.
	Warnings, Infos []string
	isEmpty         bool   // Data has no series, label or exemplar.
	release         func() // If not nil, it frees Data.
}

func applyLimit[List ~[]Element, Element any](body *response, list List, limit int) List {
	body.isEmpty = len(list) == 0
	if len(list) > limit {
		body.Warnings = append(body.Warnings, "results truncated due to limit")
		return list[:limit]
	}
	return list
}

func writeError(writer http.ResponseWriter, failure *apiError) {
	writeBody(writer, failure.statusCode, func(stream *jsoniter.Stream) {
		stream.WriteVal(map[string]string{"status": "error", "errorType": failure.errorType, "error": failure.Error()})
	})
}

func writeResponse(writer http.ResponseWriter, body response) {
	writeBody(writer, http.StatusOK, func(stream *jsoniter.Stream) {
		stream.WriteRaw(`{"status":"success","data":`)
		if value, isValue := body.Data.(parser.Value); isValue {
			writeValue(stream, value)
		} else {
			stream.WriteVal(body.Data)
		}
		writeOptionalArray(stream, "warnings", body.Warnings, stream.WriteStringWithHTMLEscaped)
		writeOptionalArray(stream, "infos", body.Infos, stream.WriteStringWithHTMLEscaped)
		stream.WriteRaw("}")
	})
}

func writeBody(writer http.ResponseWriter, statusCode int, write func(*jsoniter.Stream)) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	stream := jsoniter.ConfigCompatibleWithStandardLibrary.BorrowStream(writer)
	defer jsoniter.ConfigCompatibleWithStandardLibrary.ReturnStream(stream)
	if write(stream); stream.Flush() != nil {
		panic(http.ErrAbortHandler)
	}
}

func writeArray[Element any](stream *jsoniter.Stream, elements []Element, writeElement func(Element)) {
	stream.WriteRaw("[")
	for index, element := range elements {
		if index > 0 {
			stream.WriteRaw(",")
		}
		if writeElement(element); stream.Buffered() >= flushBytes && stream.Flush() != nil {
			return
		}
	}
	stream.WriteRaw("]")
}

// writeOptionalArray writes a field that is not its object's first, unless elements is empty.
func writeOptionalArray[Element any](stream *jsoniter.Stream, name string, elements []Element, writeElement func(Element)) {
	if len(elements) > 0 {
		stream.WriteMore()
		stream.WriteObjectField(name)
		writeArray(stream, elements, writeElement)
	}
}

// writeValue streams a query's result. The MarshalJSON methods of promql would allocate for every point.
func writeValue(stream *jsoniter.Stream, value parser.Value) {
	stream.WriteRaw(`{"resultType":"` + string(value.Type()) + `","result":`)
	switch value := value.(type) {
	case promql.Matrix:
		writeArray(stream, value, func(series promql.Series) {
			writeSeriesStart(stream, series.Metric)
			writeOptionalArray(stream, "values", series.Floats, func(point promql.FPoint) { writePoint(stream, point.T, point.F, nil) })
			writeOptionalArray(stream, "histograms", series.Histograms, func(point promql.HPoint) { writePoint(stream, point.T, 0, point.H) })
			stream.WriteRaw("}")
		})
	case promql.Vector:
		writeArray(stream, value, func(point promql.Sample) {
			if writeSeriesStart(stream, point.Metric); point.H == nil {
				stream.WriteRaw(`,"value":`)
			} else {
				stream.WriteRaw(`,"histogram":`)
			}
			writePoint(stream, point.T, point.F, point.H)
			stream.WriteRaw("}")
		})
	default:
		stream.WriteVal(value)
	}
	stream.WriteRaw("}")
}

func writeSeriesStart(stream *jsoniter.Stream, labelSet labels.Labels) {
	stream.WriteRaw(`{"metric":{`)
	separator := ""
	labelSet.Range(func(label labels.Label) {
		stream.WriteRaw(separator)
		stream.WriteStringWithHTMLEscaped(label.Name)
		stream.WriteRaw(":")
		stream.WriteStringWithHTMLEscaped(label.Value)
		separator = ","
	})
	stream.WriteRaw("}")
}

func writePoint(stream *jsoniter.Stream, millis int64, float float64, nativeHistogram *histogram.FloatHistogram) {
	stream.WriteRaw("[")
	jsonutil.MarshalTimestamp(millis, stream)
	if stream.WriteRaw(","); nativeHistogram == nil {
		jsonutil.MarshalFloat(float, stream)
	} else {
		jsonutil.MarshalHistogram(nativeHistogram, stream)
	}
	stream.WriteRaw("]")
}
