package segment

import (
	"runtime"
	"slices"

	"github.com/tovana/tollway/internal/row"
)

const (
	// prefetchedRowCount is the number of rows of a journal whose cache misses overlap.
	prefetchedRowCount = 32
	cacheLineSize      = 64
)

// journalRow locates a row in the run of a reader.
type journalRow struct {
	reader   *partReader
	rowIndex int
}

// writeJournalRows is FetchJSON for a journal.
func writeJournalRows(find rowFinder, keys []row.Key, encoder *row.JSONEncoder, output *jsonOutput) (err error) {
	var rows [prefetchedRowCount]journalRow
	for chunk := range slices.Chunk(keys, len(rows)) {
		for index := range chunk {
			if rows[index].reader, rows[index].rowIndex, err = find.requireRow(&chunk[index]); err != nil {
				return err
			}
		}
		prefetchValues(rows[:len(chunk)])
		for index, found := range rows[:len(chunk)] {
			own, err := found.reader.readRecord(found.rowIndex, nil)
			if err != nil {
				return err
			}
			head := encoder.AppendHead(*output.dst, output.group, &chunk[index], found.reader.getShared(found.rowIndex))
			if !output.emitRow(encoder.AppendOwn(head, own)) {
				return nil
			}
		}
	}
	return nil
}

// prefetchValues loads the values of those rows whose batches are decoded into the processor's cache. Rows in key order
// are scattered over batches, and only loops this short let the processor wait for several at once.
func prefetchValues(rows []journalRow) {
	var values [prefetchedRowCount][]byte
	for index, found := range rows {
		run := found.reader.journal
		reference := run.order.references[found.rowIndex]
		slice := &run.run.slices[reference.sliceIndex]
		if batch := slice.rows.Load(); batch != nil {
			values[index] = batch.getValues(slice.startRow + uint32(reference.rowIndex))
		}
	}
	var sum byte
	for _, data := range values[:len(rows)] {
		for offset := len(data) - 1; offset > -cacheLineSize && len(data) > 0; offset -= cacheLineSize {
			sum += data[max(offset, 0)]
		}
	}
	runtime.KeepAlive(sum)
}
