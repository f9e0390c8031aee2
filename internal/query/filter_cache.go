package query

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tovana/tollway/internal/filter"
)

const filterCacheSize = 256

// filterCache keeps parsed filters, so that the pages of a query compile its regexes once.
type filterCache struct {
	entries *lru.Cache[string, *filter.Expression]
}

func newFilterCache() *filterCache {
	entries, _ := lru.New[string, *filter.Expression](filterCacheSize) // It fails only for a size below 1.
	return &filterCache{entries}
}

func (c *filterCache) parse(text string) (*filter.Expression, error) {
	if expression, ok := c.entries.Get(text); ok {
		return expression, nil
	}
	expression, err := filter.Parse(text)
	if err == nil {
		c.entries.Add(text, expression)
	}
	return expression, err
}
