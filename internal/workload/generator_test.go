package workload

import (
	"testing"
	"time"
)

func BenchmarkAppendBody(b *testing.B) {
	for _, mix := range []Mix{MixReference, MixLogs} {
		for _, encoding := range []Encoding{EncodingProtobuf, EncodingJSON, EncodingJSONLines} {
			b.Run(string(mix)+"/"+string(encoding), func(b *testing.B) {
				generator := New(Config{Mix: mix, Run: MaxRun})
				var body []byte
				var rowCount, byteCount int
				for number := uint32(0); b.Loop(); number++ {
					request := generator.GetRequest(number, time.Now())
					body = generator.AppendBody(body[:0], &request, encoding)
					rowCount += request.RowCount
					byteCount += len(body)
				}
				b.ReportMetric(float64(rowCount)/b.Elapsed().Seconds(), "rows/s")
				b.ReportMetric(float64(byteCount)/float64(rowCount), "B/row")
			})
		}
	}
}
