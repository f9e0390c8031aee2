//go:build !amd64

package column

func markChunks(marks, data []byte, limit byte) { markChunksPortably(marks, data, limit) }

func (*packedStream) unpackWithVectors(*packedGroup, []uint64) int { return 0 }
