// Command size reports how many lines each part of the product has, and fails if a large type has gained a method.
//
//	go run ./lab/size
//
// Run it at the top of the repository. The product is the Go source in cmd/kestrel and internal, without tests.
package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
)

// maxMethods is the most methods that a type may have, unless largeTypes names it.
const maxMethods = 60

// largeTypes has the present count for each type that is over maxMethods. A count may only fall.
func largeTypes() map[string]int {
	return map[string]int{
		"internal/model/metadata.Store":      64,
		"internal/model/publish.Folder":      81,
		"internal/network.Host":              65,
		"internal/node/chatter.Chatter":      66,
		"internal/peer/donor.Donor":          129,
		"internal/peer/exchange.Exchange":    67,
		"internal/peer/schedule.downloader":  65,
		"internal/peer/trackerclient.Client": 97,
		"internal/tracker.Tracker":           73,
		"internal/tracker/index.Index":       69,
		"internal/tracker/placement.round":   94,
	}
}

func main() {
	sizes, err := measure(os.DirFS("."), "cmd/kestrel", "internal")
	if err == nil {
		sizes.report(os.Stdout)
		err = checkMethods(sizes.methods, largeTypes())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func (s sizes) report(w io.Writer) {
	total := 0
	for _, part := range slices.Sorted(maps.Keys(s.lines)) {
		fmt.Fprintf(w, "%7d  %s\n", s.lines[part], part)
		total += s.lines[part]
	}
	fmt.Fprintf(w, "%7d  lines of product\n", total)
}

// checkMethods also fails if a listed type has shrunk, since it could otherwise grow back unnoticed.
func checkMethods(methods, listed map[string]int) error {
	var faults []error
	for _, name := range slices.Sorted(maps.Keys(methods)) {
		if limit := max(listed[name], maxMethods); methods[name] > limit {
			faults = append(faults, fmt.Errorf("%s has %d methods, and may have %d; give one of its jobs to another type", name, methods[name], limit))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(listed)) {
		if methods[name] < listed[name] {
			faults = append(faults, fmt.Errorf("%s is down to %d methods; lower its count in lab/size/main.go, or delete it if that is %d or less", name, methods[name], maxMethods))
		}
	}
	return errors.Join(faults...)
}
