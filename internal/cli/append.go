package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"

	"github.com/tovana/tollway/client"
)

// lineNumberPattern finds the line that the server names in an invalid_request message.
var lineNumberPattern = regexp.MustCompile(`\bline (\d+)`)

type appendCommand struct {
	Client clientFlags `embed:""`
	Files  []string    `arg:"" optional:"" name:"file" default:"-" help:"JSON Lines files; - or none means standard input."`
}

func (c *appendCommand) Run(ctx context.Context, streams Streams) error {
	apiClient, err := c.Client.newClient()
	if err != nil {
		return err
	}
	// An unreadable file fails before anything is stored, so that the corrected command duplicates no row.
	for _, name := range c.Files {
		if err := checkInputFile(name); err != nil {
			return err
		}
	}
	// The first signal ends the input, so that the buffered lines are stored and reported. A second one ends the process.
	ctx, stop := cancelOnSignal(ctx)
	defer stop()
	context.AfterFunc(ctx, stop)
	appender := fileAppender{client: apiClient, streams: streams}
	for _, name := range c.Files {
		if err = appender.appendFile(ctx, name); err != nil {
			break
		}
	}
	fmt.Fprintf(streams.Stdout, "accepted %d, rejected %d\n", appender.acceptedCount, appender.rejectedCount)
	if err == nil && appender.rejectedCount > 0 {
		return fmt.Errorf("%d of %d rows were rejected", appender.rejectedCount, appender.acceptedCount+appender.rejectedCount)
	}
	return err
}

func checkInputFile(name string) error {
	if name == "-" {
		return nil
	}
	switch info, err := os.Stat(name); {
	case err != nil:
		return err
	case info.IsDir():
		return fmt.Errorf("%s is a directory; expected a JSON Lines file", name)
	case !info.Mode().IsRegular():
		return nil // Opening and closing a named pipe would end its writer.
	}
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	return file.Close()
}

// fileAppender sends one chunk at a time, so that after an error the stored rows are a prefix of the input.
type fileAppender struct {
	client                       *client.Client
	streams                      Streams
	acceptedCount, rejectedCount int
}

func (a *fileAppender) appendFile(ctx context.Context, name string) error {
	input := a.streams.Stdin
	if name == "-" {
		name = "stdin"
	} else {
		file, err := os.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		input = file
	}
	for chunk, err := range readChunks(ctx, input) {
		if err == nil {
			err = a.appendChunk(context.WithoutCancel(ctx), name, chunk)
		}
		if err != nil && chunk.firstLine > 1 {
			return fmt.Errorf("%s: %w\nThe lines before line %d were processed; continue from there", name, err, chunk.firstLine)
		} else if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func (a *fileAppender) appendChunk(ctx context.Context, name string, chunk chunk) error {
	if isBlank(chunk.data) {
		return nil
	}
	result, err := a.client.AppendLines(ctx, chunk.data)
	if err != nil {
		return describeAppendError(err, chunk)
	}
	a.acceptedCount += result.Accepted
	a.rejectedCount += result.Rejected
	if result.Rejected == 0 {
		return nil
	}
	lineNumbers := chunk.getRowLineNumbers()
	reportedCount := 0
	for _, rejection := range result.Errors {
		if rejection.Index >= 0 && rejection.Index < len(lineNumbers) {
			a.streams.printMessage("%s: line %d: rejected: %s", name, lineNumbers[rejection.Index], rejection.Message)
			reportedCount++
		}
	}
	if result.Rejected > reportedCount {
		a.streams.printMessage("%s: lines %d to %d: %d more rows were rejected", name, chunk.firstLine, chunk.getLastLine(), result.Rejected-reportedCount)
	}
	return nil
}

// describeAppendError replaces the line number in err, which counts from the start of chunk, with that of the input.
func describeAppendError(err error, chunk chunk) error {
	if responseErr, ok := errors.AsType[*client.Error](err); ok && responseErr.Code == client.CodeInvalidRequest {
		message := responseErr.Message
		if match := lineNumberPattern.FindStringSubmatchIndex(message); match != nil {
			line, _ := strconv.Atoi(message[match[2]:match[3]])
			return fmt.Errorf("%s%d%s", message[:match[2]], chunk.firstLine+line-1, message[match[3]:])
		}
	}
	return fmt.Errorf("lines %d to %d are not confirmed as stored: %w", chunk.firstLine, chunk.getLastLine(), err)
}

func isBlank(data []byte) bool { return len(bytes.TrimLeft(data, " \t\r\n")) == 0 }
