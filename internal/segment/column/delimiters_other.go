//go:build !amd64

package column

func markChunks(marks, data []byte, limit byte) { markChunksPortably(marks, data, limit) }
