package bench

import (
	"context"
	"errors"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tovana/tollway/internal/workload"
)

// Class is a kind of operation with its own statistics.
type Class string

// The classes. docs/bench.md defines them.
const (
	ClassAppend             Class = "append"
	ClassAppendRetry        Class = "append_retry"
	ClassFirstPage          Class = "first_page"
	ClassContinuation       Class = "continuation"
	ClassLookupHour               = Class(workload.ClassLookupHour)
	ClassLookupDay                = Class(workload.ClassLookupDay)
	ClassLookupAll                = Class(workload.ClassLookupAll)
	ClassScan                     = Class(workload.ClassScan)
	ClassScanProgress       Class = "scan_progress"
	ClassExportFirstPage    Class = "export_first_page"
	ClassExportContinuation Class = "export_continuation"
	ClassRepeatedCursor     Class = "repeated_cursor"
	ClassAbandonedCursor    Class = "abandoned_cursor"
	ClassSendLag            Class = "send_lag"
	ClassBackfill           Class = "backfill"
	ClassResumedCursor      Class = "resumed_cursor"
	ClassAudit              Class = "audit"
)

// classOrder is the order of the text report.
var classOrder = []Class{
	ClassAppend, ClassAppendRetry, ClassFirstPage, ClassContinuation, ClassLookupHour, ClassLookupDay, ClassLookupAll,
	ClassScan, ClassScanProgress, ClassExportFirstPage, ClassExportContinuation, ClassRepeatedCursor,
	ClassAbandonedCursor, ClassSendLag, ClassBackfill, ClassResumedCursor, ClassAudit,
}

const (
	intervalLength      = 10 * time.Second
	maxFailuresPerClass = 5
)

// observations holds the operations of one class that were scheduled in one interval.
type observations struct {
	Counts
	latencies []float32 // milliseconds
}

type classRecorder struct {
	mutex     sync.Mutex
	intervals map[int]*observations
	failures  []Failure
}

// recorder keeps every latency, so its percentiles are exact.
type recorder struct {
	classes map[Class]*classRecorder
}

func newRecorder() *recorder {
	r := &recorder{classes: map[Class]*classRecorder{}}
	for _, class := range classOrder {
		r.classes[class] = &classRecorder{intervals: map[int]*observations{}}
	}
	return r
}

// recordExchange records an operation that ended with result after latency.
func (r *runner) recordExchange(class Class, scheduled time.Time, latency time.Duration, result exchange, isIncomplete bool) {
	if errors.Is(result.err, context.Canceled) {
		return // The run was interrupted.
	}
	c, offset := r.recorder.classes[class], scheduled.Sub(r.phaseStart)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := int(offset / intervalLength)
	if c.intervals[index] == nil {
		c.intervals[index] = new(observations)
	}
	interval := c.intervals[index]
	if !result.isHealthy {
		interval.UnhealthyCount++
		return
	}
	interval.Count++
	// A quick error would improve the percentiles, and leaving out a timeout would too.
	if result.err == nil || errors.Is(result.err, context.DeadlineExceeded) {
		interval.latencies = append(interval.latencies, float32(latency.Seconds()*1000))
	}
	switch {
	case isIncomplete:
		interval.IncompleteCount++
	case result.status == http.StatusTooManyRequests:
		interval.RefusedCount++
	case result.status == http.StatusGone:
		interval.GoneCount++
	case result.err != nil:
		interval.FailedCount++
		if len(c.failures) < maxFailuresPerClass {
			c.failures = append(c.failures, Failure{class, offset.Seconds(), result.err.Error()})
		}
	}
}

// getClassReports must be called after all operations have ended, like getFailures.
func (r *recorder) getClassReports() map[Class]ClassReport {
	reports := map[Class]ClassReport{}
	for class, c := range r.classes {
		var report ClassReport
		var total observations
		for _, index := range slices.Sorted(maps.Keys(c.intervals)) {
			interval := Interval{index * int(intervalLength/time.Second), c.intervals[index].getStatistics()}
			if len(report.Intervals) == 0 || interval.P99Milliseconds > report.WorstInterval.P99Milliseconds {
				report.WorstInterval = interval
			}
			report.Intervals = append(report.Intervals, interval)
			total.addCounts(interval.Counts)
			total.latencies = append(total.latencies, c.intervals[index].latencies...)
		}
		if report.Statistics = total.getStatistics(); len(report.Intervals) > 0 {
			reports[class] = report
		}
	}
	return reports
}

func (r *recorder) getFailures() (failures []Failure) {
	for _, class := range classOrder {
		failures = append(failures, r.classes[class].failures...)
	}
	return failures
}

func (o *observations) getStatistics() Statistics {
	slices.Sort(o.latencies)
	getPercentile := func(percent int) float64 { // by nearest rank
		if len(o.latencies) == 0 {
			return 0
		}
		return math.Round(float64(o.latencies[(len(o.latencies)*percent+99)/100-1])*1000) / 1000
	}
	return Statistics{o.Counts, getPercentile(50), getPercentile(99), getPercentile(100)}
}
