package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"
)

// tableFlushRowCount bounds the rows that a table buffers. Column widths may change after each flush.
const tableFlushRowCount = 10_000

// printer writes the output of a command. It escapes all text, because span names and labels come
// from clients and could otherwise break a table or send commands to the terminal. The first write
// error is reported by writer.Flush.
type printer struct {
	writer *bufio.Writer
}

func (output *printer) printJSON(document any) error {
	encoder := json.NewEncoder(output.writer)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(document)
}

func (output *printer) printLine(format string, arguments ...any) {
	fmt.Fprintln(output.writer, escapeText(fmt.Sprintf(format, arguments...)))
}

// printList prints a blank line, title and one indented line per item, or nothing if there are no items.
func (output *printer) printList(title string, items []string) {
	if len(items) == 0 {
		return
	}
	output.printLine("")
	output.printLine("%s (%d):", title, len(items))
	for _, item := range items {
		output.printLine("  %s", item)
	}
}

// textTable aligns rows in columns. The caller must end it with flushRows.
type textTable struct {
	writer   *tabwriter.Writer
	rowCount int
}

func (output *printer) startTable(firstRow ...any) *textTable {
	table := &textTable{writer: tabwriter.NewWriter(output.writer, 0, 0, 2, ' ', 0)}
	table.addRow(firstRow...)
	return table
}

// addRow prints an empty cell as "-".
func (table *textTable) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = cmp.Or(escapeText(fmt.Sprint(cell)), "-")
	}
	fmt.Fprintln(table.writer, strings.Join(texts, "\t"))
	if table.rowCount++; table.rowCount%tableFlushRowCount == 0 {
		table.flushRows()
	}
}

func (table *textTable) flushRows() {
	_ = table.writer.Flush() // The writer of the printer retains the error.
}

// escapeText replaces invalid UTF-8 and each character that is not graphic with its Go escape sequence.
func escapeText(text string) string {
	var escaped strings.Builder
	escaped.Grow(len(text))
	for len(text) > 0 {
		character, width := utf8.DecodeRuneInString(text)
		if unicode.IsGraphic(character) && (character != utf8.RuneError || width > 1) {
			escaped.WriteString(text[:width])
		} else {
			escaped.WriteString(strings.Trim(strconv.Quote(text[:width]), `"`))
		}
		text = text[width:]
	}
	return escaped.String()
}

// formatUnixTime returns the time in UTC, or "-" for a value that is not positive, which means unset.
func formatUnixTime(unixSeconds int64) string {
	if unixSeconds <= 0 {
		return "-"
	}
	return time.Unix(unixSeconds, 0).UTC().Format(time.RFC3339)
}

func formatSeconds(seconds int64) string { return (time.Duration(seconds) * time.Second).String() }

// formatPairs formats each key and value of pairs with format, in key order.
func formatPairs[Value any](format string, pairs map[string]Value) []string {
	texts := make([]string, 0, len(pairs))
	for _, key := range slices.Sorted(maps.Keys(pairs)) {
		texts = append(texts, fmt.Sprintf(format, key, pairs[key]))
	}
	return texts
}
