package publish

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/records"
)

// With REPLAY=FILE, every change that this package's tests sign also becomes records, and FILE gets a line for each catch-up,
// which compares its result with the union of the sides' records. Charters are left out, since the root key signs those either way.
func init() {
	path := os.Getenv("REPLAY")
	if path == "" {
		return
	}
	out, _ := os.Create(path)
	r := &replay{sets: make(map[catalog.Stamp]records.Set), catalogs: make(map[catalog.Stamp]catalog.Catalog), out: out}
	onSigned = r.signed
	onCaughtUp = r.caughtUp
}

type replay struct {
	mu       sync.Mutex
	sets     map[catalog.Stamp]records.Set
	catalogs map[catalog.Stamp]catalog.Catalog
	out      *os.File
}

func subjects(c catalog.Catalog) map[string]string {
	s := make(map[string]string)
	for _, m := range c.Staged {
		s["staged "+m.Name] = m.Manifest.String()[:8]
	}
	for _, m := range c.Models {
		s["model "+m.Name] = m.Manifest.String()[:8]
		if h, held := heldBackVersion(c, m.Name); held {
			s["model "+m.Name] = h // The operator's record of it would be in the set, waiting for a seed.
		}
		s["url "+m.Manifest.String()[:8]] = m.URL
		s["description "+m.Name] = markedTexts(m).Description
		s["licence "+m.Name] = markedTexts(m).License
	}
	for _, x := range c.BannedPeers {
		s[fmt.Sprint("ban ", x)] = "yes"
	}
	for _, x := range c.BannedNetworks {
		s[fmt.Sprint("ban ", x)] = "yes"
	}
	for _, x := range c.Seeds {
		s[fmt.Sprint("seed ", x)] = "at " + c.SeedAddrs[x]
	}
	for _, x := range c.Invites {
		s[fmt.Sprint("invite ", x)] = "yes"
	}
	for _, x := range c.Enrolled {
		s[fmt.Sprint("enrolled ", x)] = "yes"
	}
	for _, x := range c.RevokedDonors {
		s[fmt.Sprint("shut-out ", x)] = "yes"
	}
	if c.Closed {
		s["closed"] = "yes"
	}
	if c.TrustsEveryone {
		s["trusts"] = "yes"
	}
	maps.DeleteFunc(s, func(_, v string) bool { return v == "" })
	return s
}

func heldBackVersion(c catalog.Catalog, name string) (string, bool) {
	for h, n := range c.HeldBackNames {
		if n == name && awaits(c, h) {
			return h.String()[:8], true
		}
	}
	return "", false
}

// extend adds to a set the records that make its state that of c, and those of the subjects that a command has repeated.
func extend(set records.Set, c catalog.Catalog, repeated ...string) records.Set {
	was := set.State()
	now := subjects(c)
	var added []records.Record
	for _, subject := range union(slices.Collect(maps.Keys(was)), slices.Collect(maps.Keys(now))...) {
		if was[subject] != now[subject] || slices.Contains(repeated, subject) {
			forbids := strings.HasPrefix(subject, "ban") || strings.HasPrefix(subject, "shut-out") || subject == "closed"
			added = append(added, records.Record{Subject: subject, Value: now[subject], Restricts: forbids == (now[subject] != ""), Signer: c.Key.String(), Nonce: c.Stamp().String()})
		}
	}
	return set.With(added...)
}

// setOf returns a catalogue's records. One that a test has made by hand continues its latest known ancestor.
func (r *replay) setOf(c catalog.Catalog) records.Set {
	if set, known := r.sets[c.Stamp()]; known {
		return set
	}
	var base records.Set
	for _, stamp := range c.Lineage() {
		if set, known := r.sets[stamp]; known {
			base = set
		}
	}
	r.sets[c.Stamp()] = extend(base, c)
	return r.sets[c.Stamp()]
}

func (r *replay) signed(d *draft, envelope []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	c, _ := catalog.Inspect(envelope)
	set := r.setOf(d.parent)
	for _, stamp := range c.Lineage() {
		set = records.Union(set, r.sets[stamp])
	}
	for _, theft := range c.Thefts {
		if !d.parent.ListsTheft(theft.Key) && d.endsTheft {
			set = set.WithTheft(theft.Key.String())
		}
	}
	var repeated []string
	for _, x := range d.precautions.BannedPeers {
		repeated = append(repeated, fmt.Sprint("ban ", x))
	}
	for _, x := range d.precautions.BannedNetworks {
		repeated = append(repeated, fmt.Sprint("ban ", x))
	}
	for _, x := range d.precautions.Enrolled {
		repeated = append(repeated, fmt.Sprint("enrolled ", x))
	}
	r.sets[c.Stamp()] = extend(set, c, repeated...)
}

func (r *replay) caughtUp(keep Side, before, after catalog.Catalog, copies []Copy, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ahead := aheadOf(before, copies)
	if len(ahead) == 0 {
		return
	}
	set := r.setOf(before)
	for _, theirs := range ahead {
		set = records.Union(set, r.setOf(theirs.Catalog))
	}
	today := subjects(after)
	state := set.State()
	var differences []string
	for _, subject := range union(slices.Sorted(maps.Keys(today)), slices.Sorted(maps.Keys(state))...) {
		ownNewInvite := strings.HasPrefix(subject, "invite") && !slices.ContainsFunc(append(ahead, verifiedCopy{Catalog: before}), func(c verifiedCopy) bool { return subjects(c.Catalog)[subject] != "" })
		if today[subject] != state[subject] && !ownNewInvite {
			differences = append(differences, fmt.Sprintf("%s: today %q, union %q", subject, today[subject], state[subject]))
		}
	}
	outcome := "same"
	switch {
	case err != nil:
		outcome = "asks"
		differences = []string{fmt.Sprintf("%.50s", err)}
	case differences != nil:
		outcome = "differs"
	}
	test := regexp.MustCompile(`\.(Test\w+)`).FindStringSubmatch(string(debug.Stack()) + ".TestUnknown")[1]
	fmt.Fprintf(r.out, "%s\t%q\t%s\t%s\n", outcome, keep, test, strings.Join(differences, "; "))
}
