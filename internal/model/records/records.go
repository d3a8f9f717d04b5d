// Package records is a trial of the catalogue as a set of records, of which nodes take the union. It is pure, and nothing
// ships that uses it. See journal/catalogue-as-records.md.
package records

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
)

// An ID is the hash of a record.
type ID [sha256.Size]byte

// A Record sets the value of one subject. An empty value takes the subject away.
type Record struct {
	Subject, Value string
	// Restricts means that the record is a ban, a revocation or a withdrawal, and so wins against one that competes with it.
	Restricts bool
	// Replaces names the heads of the subject that the signer had.
	Replaces []ID
	// Signer names the key that signed the record, and Nonce tells a repeated command from the first.
	Signer, Nonce string
}

// A Set holds records, and what the root key has said of stolen keys.
type Set struct {
	records map[ID]Record
	// genuine has, for each stolen key, the records that some charter calls genuine.
	genuine map[string]map[ID]bool
}

// Union returns the set with all that a or b has.
func Union(a, b Set) Set {
	u := Set{records: make(map[ID]Record), genuine: make(map[string]map[ID]bool)}
	for _, s := range []Set{a, b} {
		maps.Copy(u.records, s.records)
		for key, ids := range s.genuine {
			if u.genuine[key] == nil {
				u.genuine[key] = make(map[ID]bool)
			}
			maps.Copy(u.genuine[key], ids)
		}
	}
	return u
}

// With returns s with more records, each of which replaces the heads of its subject.
func (s Set) With(added ...Record) Set {
	heads := s.heads()
	next := Union(s, Set{})
	for _, r := range added {
		r.Replaces = heads[r.Subject]
		next.records[sha256.Sum256(fmt.Appendf(nil, "%#v", r))] = r
	}
	return next
}

// WithTheft returns s with a key declared stolen. Of its records, only those that s has stay in force.
func (s Set) WithTheft(key string) Set {
	ids := make(map[ID]bool)
	for id := range s.records {
		ids[id] = s.inForce(id)
	}
	maps.DeleteFunc(ids, func(_ ID, genuine bool) bool { return !genuine })
	return Union(s, Set{genuine: map[string]map[ID]bool{key: ids}})
}

func (s Set) inForce(id ID) bool {
	genuine, stolen := s.genuine[s.records[id].Signer]
	return !stolen || genuine[id]
}

// heads returns each subject's records that are in force, and that no other such record replaces.
func (s Set) heads() map[string][]ID {
	replaced := make(map[ID]bool)
	for id, r := range s.records {
		for _, old := range r.Replaces {
			replaced[old] = replaced[old] || s.inForce(id)
		}
	}
	heads := make(map[string][]ID)
	for _, id := range slices.SortedFunc(maps.Keys(s.records), func(a, b ID) int { return slices.Compare(a[:], b[:]) }) {
		if subject := s.records[id].Subject; s.inForce(id) && !replaced[id] {
			heads[subject] = append(heads[subject], id)
		}
	}
	return heads
}

// Conflict is the value of a subject whose heads differ, if none of them restricts. The operator must choose.
const Conflict = "conflict"

// State returns the value of each subject that has one.
func (s Set) State() map[string]string {
	state := make(map[string]string)
	for subject, ids := range s.heads() {
		if restricts := func(id ID) bool { return s.records[id].Restricts }; slices.ContainsFunc(ids, restricts) {
			ids = slices.DeleteFunc(ids, func(id ID) bool { return !restricts(id) })
		}
		value := s.records[ids[0]].Value
		if slices.ContainsFunc(ids, func(id ID) bool { return s.records[id].Value != value }) {
			value = Conflict
		}
		if value != "" {
			state[subject] = value
		}
	}
	return state
}
