package cli

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/tovana/tollway/client"
)

// snapshotChecker compares the pages of an ascending query with the rows that demoTraffic sent.
type snapshotChecker struct {
	// requiredCount rows were acknowledged before the query started, so each must be returned.
	requiredCount int64
	// isReturned has an element for each row sent before the first page arrived. No later row may be returned.
	isReturned  []bool
	generation  uint64
	previousKey client.Key
}

func (c *snapshotChecker) checkPage(page *client.Page) error {
	if page.Incomplete {
		return client.ErrIncomplete
	}
	if page.Generation != c.generation {
		return fmt.Errorf("generation is %d; expected %d", page.Generation, c.generation)
	}
	rows, err := page.DecodeRows()
	if err != nil {
		return err
	}
	for _, row := range rows {
		number, _ := row.Attributes[demoIDAttribute].(json.Number)
		switch id, err := number.Int64(); {
		case err != nil || id < 0 || id >= int64(len(c.isReturned)):
			return fmt.Errorf("row was not sent before the first page: %s", row.Raw)
		case c.isReturned[id]:
			return fmt.Errorf("row %d was returned twice", id)
		case row.GetKey().Compare(c.previousKey) <= 0:
			return fmt.Errorf("row %d is out of order", id)
		default:
			c.isReturned[id], c.previousKey = true, row.GetKey()
		}
	}
	return nil
}

func (c *snapshotChecker) checkCompleteness() error {
	if id := slices.Index(c.isReturned[:c.requiredCount], false); id >= 0 {
		return fmt.Errorf("row %d was acknowledged but not returned", id)
	}
	return nil
}
