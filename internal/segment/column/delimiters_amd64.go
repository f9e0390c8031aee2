package column

// markChunks sets one bit of marks for each byte of data: 1 if it is at most limit. The length of data is a positive
// multiple of 64.
//
//go:noescape
func markChunks(marks, data []byte, limit byte)
