package segment

// BlockView is a Part that has only one block of another.
type BlockView struct {
	*Part
	MinTime int64
}

// SplitBlocks returns the part's blocks in order of time. They are valid only as arguments of Builder.AddPart.
func (p *Part) SplitBlocks() []BlockView {
	views := make([]BlockView, len(p.blocks))
	for index, block := range p.blocks {
		views[index] = BlockView{&Part{file: p.file, info: p.info, cache: p.cache, metadata: p.metadata, blocks: p.blocks[index : index+1]}, block.minTime}
	}
	return views
}
