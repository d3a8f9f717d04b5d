//go:build linux

package main

import (
	"fmt"
	"io"
	"slices"
)

// A table collects the trials' figures. Its rows are in the order in which they were first measured, and so are a row's cells.
type table []*cell

// A cell has one contender's figures for one row.
type cell struct {
	row, contender string
	figures        []float64
}

func (s *server) note(row string, figure float64) {
	at := slices.IndexFunc(s.table, func(c *cell) bool { return c.row == row && c.contender == s.name })
	if at < 0 {
		at = len(s.table)
		s.table = append(s.table, &cell{row: row, contender: s.name})
	}
	s.table[at].figures = append(s.table[at].figures, figure)
}

// print writes each cell's median and range.
func (t *table) print(w io.Writer) {
	for i, first := range *t {
		if slices.ContainsFunc((*t)[:i], func(c *cell) bool { return c.row == first.row }) {
			continue
		}
		fmt.Fprintf(w, "| %s |", first.row)
		for _, c := range *t {
			if f := slices.Sorted(slices.Values(c.figures)); c.row == first.row {
				fmt.Fprintf(w, " %s: %.3g (%.3g to %.3g) |", c.contender, (f[(len(f)-1)/2]+f[len(f)/2])/2, f[0], f[len(f)-1])
			}
		}
		fmt.Fprintln(w)
	}
}
