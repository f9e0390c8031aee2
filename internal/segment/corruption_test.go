package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/tovana/tollway/internal/failure"
	"github.com/tovana/tollway/internal/row"
)

// buildSmallPart returns a part of about 2 KiB with several blocks and dictionaries.
func buildSmallPart(t testing.TB, seed uint64) (testPart, []modelRow) {
	batches := generateBatches(rand.New(rand.NewPCG(seed, 2)), 5, 10)
	return buildParts(t, batches, BuilderOptions{geometry: &geometry{8, 1 << 20, 600}})[0], buildModel(t, batches)
}

// readDamagedPart scans the part in full and with a filter. Rows that differ from the model fail the test.
func readDamagedPart(t *testing.T, part testPart, model []modelRow) (*Part, error) {
	t.Helper()
	opened, err := OpenPart(bytes.NewReader(part.file), part.info, nil)
	for _, query := range []string{"", "disk OR trace_id=0700000000000000 OR trace_id:disk", "value>500"} {
		if err == nil {
			err = compareScan(t, []Source{opened}, ScanRequest{Filter: parseQuery(t, query), Range: row.FullRange()}, model)
		}
	}
	return opened, err
}

func requireCorrupt(t *testing.T, err error, format string, args ...any) {
	t.Helper()
	if failure.GetCode(err) != failure.Corrupt {
		t.Fatalf(format+": error is %v, expected Corrupt", append(args, err)...)
	}
}

func TestDamageAtEveryByte(t *testing.T) {
	part, model := buildSmallPart(t, 1)
	contentEnd := int(openParts(t, []testPart{part}, nil)[0].(*Part).tableOffsets[0] - 1)
	for offset := range part.file {
		flipped := slices.Clone(part.file)
		flipped[offset] ^= 1 << (offset % 8)
		for name, file := range map[string][]byte{"flipped bit": flipped, "truncation": part.file[:offset]} {
			requireCorrupt(t, Verify(file, part.info, nil), "Verify after %s at %d", name, offset)
			requireCorrupt(t, CheckHashes(bytes.NewReader(file), part.info), "CheckHashes after %s at %d", name, offset)
			if _, err := readDamagedPart(t, testPart{file, part.info}, model); offset >= contentEnd {
				requireNoError(t, err)
			} else if offset >= len(fileHeader) {
				requireCorrupt(t, err, "scan after %s at %d", name, offset)
			}
		}
	}
	requireCorrupt(t, CheckHashes(bytes.NewReader(append(part.file, 0)), part.info), "CheckHashes with a trailing byte")
}

func TestAnotherFileIsCorrupt(t *testing.T) {
	part, _ := buildSmallPart(t, 1)
	other, _ := buildSmallPart(t, 2)
	_, err := OpenPart(bytes.NewReader(other.file), part.info, nil)
	requireCorrupt(t, err, "OpenPart")
}

func TestUnknownVersionIsNotCorrupt(t *testing.T) {
	part, _ := buildSmallPart(t, 1)
	end := len(part.file) - footerSize
	index := part.file[end-int(binary.LittleEndian.Uint32(part.file[end:])) : end]
	index[0]++
	part.info.MetadataHash = xxh3.Hash(index)
	_, openErr := OpenPart(bytes.NewReader(part.file), part.info, nil)
	for _, err := range []error{openErr, CheckHashes(bytes.NewReader(part.file), part.info)} {
		if !errors.Is(err, failure.ErrUnknownVersion) || failure.GetCode(err) == failure.Corrupt {
			t.Errorf("error is %v, expected an unknown version", err)
		}
	}
}

func TestCacheSeparatesParts(t *testing.T) {
	// The blocks of these parts have equal bytes, and only their dictionaries differ.
	first, second, cache := newNumberedBatch(10), newNumberedBatch(10), NewCache(1<<20)
	second[0].position.Shard = 2
	for _, batches := range [][]testBatch{first, second} {
		sources := openParts(t, buildParts(t, batches, BuilderOptions{}), cache)
		requireNoError(t, compareScan(t, sources, ScanRequest{Range: row.FullRange()}, buildModel(t, batches)))
	}
}

// rewriteIndex returns the part with an edited index that is consistent in itself, and that index's hash.
func rewriteIndex(t testing.TB, part testPart, edit func(*metadata)) (testPart, uint64) {
	m := openParts(t, []testPart{part}, nil)[0].(*Part).metadata
	file := slices.Clone(part.file[:m.tableOffsets[tableCount]])
	edit(m)
	index := m.appendIndex(nil)
	part.file = binary.LittleEndian.AppendUint32(append(file, index...), uint32(len(index)))
	part.info.FileSize = int64(len(part.file))
	return part, xxh3.Hash(index)
}

func TestFalseMetadataCausesFullScan(t *testing.T) {
	request := newRequest(1, 1)
	for number, body := range []string{"started", "gateway unreachable", "disk full", "stopped"} {
		var own row.Record
		own.Add(row.SectionTop, []byte("body"), newString(body))
		own.Add(row.SectionTop, []byte("value"), newInt(int64(number)))
		_ = request.AddRow(0, int64(10*number), own)
	}
	batches := []testBatch{{row.Position{Shard: 1}, encodeRequest(request)}}
	part := buildParts(t, batches, BuilderOptions{geometry: &geometry{2, 1 << 20, 1 << 20}})[0]
	offsets := openParts(t, []testPart{part}, nil)[0].(*Part).tableOffsets
	other, _ := buildSmallPart(t, 1)
	otherOffsets := openParts(t, []testPart{other}, nil)[0].(*Part).tableOffsets

	cases := map[string]testPart{"removed": {part.file[:offsets[0]], part.info}}
	zeroed := slices.Clone(part.file)
	clear(zeroed[offsets[0]:offsets[1]])
	cases["zeroed filter"] = testPart{zeroed, part.info}
	swapped := testPart{slices.Concat(part.file[:offsets[0]], other.file[otherOffsets[0]:]), part.info}
	swapped.info.FileSize = int64(len(swapped.file))
	cases["swapped"] = swapped
	for name, edit := range map[string]func(*metadata){
		"narrowed times":   func(m *metadata) { m.frames[0].maxTime = 0 },
		"narrowed numbers": func(m *metadata) { clear(m.fields[1].bounds) },
		"omitted field":    func(m *metadata) { m.fields = m.fields[1:] },
		"shifted tokens":   func(m *metadata) { m.tables[wordTable].SlotsPerPage *= 2 },
	} {
		edited, hash := rewriteIndex(t, part, edit)
		cases[name] = edited
		edited.info.MetadataHash = hash
		requireCorrupt(t, Verify(edited.file, edited.info, nil), "Verify with %s", name)
	}
	for name, damaged := range cases {
		t.Run(name, func(t *testing.T) {
			sources := openParts(t, []testPart{damaged}, nil)
			for _, query := range []string{`body=~"^gate"`, `"way unr"`, "NOT disk", "gateway", "value=1"} {
				request := ScanRequest{Filter: parseQuery(t, query), Range: row.NewTimeRange(10, 11)}
				requireNoError(t, compareScan(t, sources, request, buildModel(t, batches)))
			}
			if !sources[0].(*Part).IsDegraded() {
				t.Error("part is not degraded")
			}
			var rebuilt []testPart
			builder := newCollectingBuilder(BuilderOptions{}, &rebuilt)
			requireNoError(t, builder.AddPart(sources[0].(*Part)))
			requireNoError(t, builder.Finish())
			checkParts(t, rebuilt, batches)
		})
	}
}

func TestContradictedBoundsAreCorrupt(t *testing.T) {
	batches := newNumberedBatch(20)
	part := buildParts(t, batches, BuilderOptions{geometry: &geometry{10, 1 << 20, 1 << 20}})[0]
	edited, hash := rewriteIndex(t, part, func(m *metadata) { m.frames[0].maxTime-- })
	edited.info.MetadataHash = hash
	_, err := readDamagedPart(t, edited, buildModel(t, batches))
	requireCorrupt(t, err, "block bounds")
	part.info.Summary.MaxTime--
	_, err = readDamagedPart(t, part, buildModel(t, batches))
	requireCorrupt(t, err, "catalog bounds")
}

func TestVerifyRejectsFalseDescriptions(t *testing.T) {
	part, _ := buildSmallPart(t, 1)
	for name, edit := range map[string]func(*testPart){
		"digest":       func(p *testPart) { p.info.Summary.Digest++ },
		"shard":        func(p *testPart) { p.info.MaxShard-- },
		"decoded size": func(p *testPart) { p.info.DecodedSize++ },
		"repeated position": func(p *testPart) {
			*p = buildParts(t, append(newNumberedBatch(3), newNumberedBatch(3)...), BuilderOptions{})[0]
		},
	} {
		edited := part
		edit(&edited)
		requireCorrupt(t, Verify(edited.file, edited.info, nil), "false %s", name)
	}
}

// FuzzDecode passes the decoders the bytes that checksums would otherwise reject.
func FuzzDecode(f *testing.F) {
	for seed := range uint64(4) {
		batches := generateBatches(rand.New(rand.NewPCG(seed, 3)), 1+3*int(seed), 40)
		part := buildParts(f, batches, BuilderOptions{geometry: &geometry{4096, 1 << 20, 1 << 20}})[0]
		opened := openParts(f, []testPart{part}, nil)[0].(*Part)
		blockFrame, dictionaryFrame := opened.frames[0], opened.frames[1]
		f.Add(part.file[blockFrame.header.offset+framePrefixSize:blockFrame.header.getEnd()], part.file[blockFrame.header.getEnd():blockFrame.getEnd()],
			part.file[dictionaryFrame.header.offset+framePrefixSize:dictionaryFrame.getEnd()], part.file[opened.tableOffsets[tableCount]:len(part.file)-footerSize])
	}
	expression := parseQuery(f, `"way" OR a>5 OR node=1 OR trace_id:*`)
	f.Fuzz(func(t *testing.T, header, data, dictionaryHeader, index []byte) {
		decodeIndex(index)
		d := decodeDictionary(dictionaryHeader)
		if d == nil {
			return
		}
		b := decodeBlock(header, &frame{dataSize: uint32(len(data))}, d, new(block))
		if b == nil {
			return
		}
		for index, e := range b.extents {
			b.extents[index].hash = xxh3.Hash(data[e.offset:e.getEnd()])
		}
		part := &Part{file: bytes.NewReader(data), blocks: []blockFrame{{frame: new(frame)}}}
		part.info.FileSize = int64(len(data))
		s := new(scanner)
		reader := partReader{part: part, pacer: &s.pacer, block: b, dictionary: d}
		rows := make([]uint16, len(b.times))
		for rowIndex := range rows {
			rows[rowIndex] = uint16(rowIndex)
			if _, err := reader.readRow(rowIndex, nil); err != nil {
				return
			}
		}
		_, err := (&evaluator{expression: expression}).selectRows(&reader, rows, true)
		requireNoError(t, err)
	})
}
