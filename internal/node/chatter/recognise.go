package chatter

import (
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// lookback is how many of a conversation's latest replies are looked up.
const lookback = 64

// A clue is a fingerprint that one of a conversation's replies may have left.
type clue struct {
	fingerprint
	// age is how many of the conversation's replies come after that one, apart from empty ones.
	age int
	// ofHistory means that the fingerprint covers all the messages before the reply, and so the earlier replies too.
	ofHistory bool
	// ofCallID means that the fingerprint covers a random ID, which no other conversation has.
	ofCallID bool
	// ofOpening means that the fingerprint covers only the start of the reply.
	ofOpening bool
	// ofReplyAlone means that the fingerprint covers nothing that came before the reply.
	ofReplyAlone bool
	// history, in a clue of an opening, is the hash of the messages before the reply, and content is all that the client has of it.
	history fingerprint
	content string
	// loose means that the fingerprint covers so little that another version may well have left it with another reply.
	loose bool
	// lastResort means that the reply is empty, and that the fingerprint counts only if no other clue has a match.
	lastResort bool
}

// clues returns the fingerprints that a conversation's replies may have left, the most telling first.
func clues(model string, messages []engine.Message) []clue {
	var certain, strong, weak, weakest, loose []clue
	before := contexts(model, messages)
	for i, m := range slices.Backward(messages) {
		if m.Role == "assistant" && len(weak) < lookback {
			// A client may keep an empty message for a turn that failed, or was stopped before its first token. Any
			// conversation may have one after any question, so it counts as part of the reply before. It is a last resort, unless it
			// comes at the end and is known with its history.
			isEmpty := len(m.Calls) == 0 && strings.TrimSpace(m.Content+m.Reasoning) == ""
			m = withoutInlineReasoning(m)
			opening := longestOpening(m.Content)
			t := before[i]
			text := hashMessage(m)
			age := len(weak)
			lastResort := isEmpty && age > 0
			for _, p := range []fingerprint{t.exact(text), t.anySystem(text)} {
				strong = append(strong, clue{fingerprint: p, age: age, ofHistory: true, lastResort: lastResort})
			}
			if mayBeCutOff := len(m.Calls) == 0; mayBeCutOff {
				strong = append(strong, clue{fingerprint: t.opening(opening), age: age, ofHistory: true, ofOpening: true, history: t.history, content: m.Content, lastResort: lastResort})
			}
			switch {
			case isEmpty:
				loose = append(loose, clue{fingerprint: t.endedEmpty(), age: age, ofOpening: true, loose: true, lastResort: true})
				continue
			case len(m.Calls) == 0:
				loose = append(loose, clue{fingerprint: t.openingInAnyHistory(opening), age: age, ofOpening: true, loose: true})
			default:
				certain = append(certain, clue{fingerprint: t.callID(m.Calls[0].ID), age: age, ofCallID: true})
				loose = append(loose, clue{fingerprint: t.anyArguments(m), age: age, loose: true})
			}
			weak = append(weak, clue{fingerprint: t.anyHistory(text), age: age})
			for _, p := range t.alone(m) {
				weakest = append(weakest, clue{fingerprint: p, age: age, ofReplyAlone: true})
			}
		}
	}
	return slices.Concat(certain, strong, weak, weakest, loose)
}

// A verdict says which versions of a model a conversation has used. If it names none, the conversation is new.
type verdict struct {
	// used lists the versions that have given the conversation's replies.
	used []string
	// suspects lists those that may have, if that cannot be told.
	suspects []string
	// unread lists the suspects whose fingerprints cannot be read, and readErr says why.
	unread  []string
	readErr error
	// hasUnknownReply means that the record does not account for every one of the replies.
	hasUnknownReply bool
	// elsewhere has the records of the other swarms that have a model of the same name.
	elsewhere []record
}

// recognise judges a conversation by its clues. The argument versions lists all of the model's in this swarm.
func (f *fingerprints) recognise(clues []clue, versions []string, others ...record) (v verdict) {
	prints := make([]fingerprint, len(clues))
	for i, c := range clues {
		prints[i] = c.fingerprint
	}
	matches, unread, err := f.look(prints, versions)
	for _, other := range others {
		// Another swarm's files that cannot be read make their versions suspects too.
		more, alsoUnread, _ := other.prints.look(prints, other.versions)
		unread = append(unread, slices.DeleteFunc(alsoUnread, func(version string) bool { return slices.Contains(versions, version) })...)
		for i, m := range more {
			matches[i].versions = append(matches[i].versions, m.versions...)
			matches[i].ever = append(matches[i].ever, m.ever...)
		}
	}
	clues, matches = dropLastResorts(clues, matches)
	mayHaveGiven := repliesByVersion(clues, matches, func(m match) []string { return m.ever })
	dropOutranked(clues, matches)
	var isDisputed bool
	v.used, isDisputed = bestExplaining(clues, matches, mayHaveGiven)

	// wholeAge is the age of the latest reply that is known whole, and begunAge that of the latest whose opening has ever been given.
	wholeAge := lookback
	begunAge := lookback
	var begun []string
	hasLatest := false
	onlyLoose := true
	for i, c := range clues {
		isFound := matches[i].versions != nil
		mayBeAnothers := c.loose || c.ofReplyAlone
		if isFound && !mayBeAnothers && c.age == 0 {
			// A version that has only begun a reply alike need not have given this one.
			hasLatest = hasLatest || !c.ofOpening || f.hasUnfinished(c.history, c.content)
		}
		onlyLoose = onlyLoose && (!isFound || c.loose)
		if isFound && !c.ofOpening {
			wholeAge = min(wholeAge, c.age)
		}
		if c.ofOpening && matches[i].ever != nil && (begun == nil || c.age == begunAge) {
			begun = slices.Compact(slices.Sorted(slices.Values(slices.Concat(begun, matches[i].ever))))
			begunAge = c.age
		}
	}
	// The short opening of a whole reply may be what a client has kept of it, or a made-up example. So it can only choose among
	// the versions that other clues point to.
	if begunAge < wholeAge {
		both := slices.DeleteFunc(slices.Clone(v.used), func(version string) bool { return !slices.Contains(begun, version) })
		if len(both) == 1 && (wholeAge < lookback || len(begun) == 1) {
			v.used = both
		} else {
			v.suspects = begun
		}
	}
	if (onlyLoose || isDisputed) && len(v.used) > 1 {
		v.suspects = append(v.suspects, v.used...)
	}
	// The latest exchange alone may be a common one, such as thanks.
	isRemembered := hasLatest && f.coversEveryReply(clues, matches)
	v.hasUnknownReply = clues != nil && !isRemembered
	for _, r := range append([]record{{f, versions}}, others...) {
		for _, version := range r.versions {
			if v.hasUnknownReply && !slices.Equal(v.used, []string{version}) && r.prints.unrecorded.forgotten(version) {
				v.suspects = append(v.suspects, version)
			}
		}
	}
	if v.used == nil {
		v.suspects = append(v.suspects, unread...)
		v.unread = unread
		v.readErr = err
	}
	if v.suspects != nil {
		v.suspects = append(v.suspects, v.used...)
		v.used = nil
	}
	return v
}

// coversEveryReply reports whether all the text of each of a conversation's replies is known, unless a later one has been given
// in this very conversation.
func (f *fingerprints) coversEveryReply(clues []clue, matches []match) bool {
	known := make(map[int]bool)
	settledAge := lookback
	for i, c := range clues {
		isOnlyAlike := c.loose || (c.ofOpening && !f.hasUnfinished(c.history, c.content))
		if matches[i].versions == nil || isOnlyAlike {
			continue
		}
		known[c.age] = true
		if c.ofHistory || c.ofCallID {
			settledAge = min(settledAge, c.age)
		}
	}
	return !slices.ContainsFunc(clues, func(c clue) bool { return c.age < settledAge && !known[c.age] })
}

// dropLastResorts removes the clues that are last resorts, and their matches, unless only such clues have a match.
func dropLastResorts(clues []clue, matches []match) (keptClues []clue, keptMatches []match) {
	isFound := func(m match) bool { return m.ever != nil }
	for i, c := range clues {
		if !c.lastResort {
			keptClues = append(keptClues, c)
			keptMatches = append(keptMatches, matches[i])
		}
	}
	if !slices.ContainsFunc(keptMatches, isFound) && slices.ContainsFunc(matches, isFound) {
		return clues, matches
	}
	return keptClues, keptMatches
}

// dropOutranked removes the matches of a reply's openings and loose clues, if some version knows it whole or by its call's ID.
func dropOutranked(clues []clue, matches []match) {
	isPartial := func(c clue) bool { return c.loose || c.ofOpening }
	known := make(map[int]bool)
	for i, c := range clues {
		known[c.age] = known[c.age] || (!isPartial(c) && matches[i].versions != nil)
	}
	for i, c := range clues {
		if isPartial(c) && known[c.age] {
			matches[i] = match{}
		}
	}
}

// ages is a set of a conversation's replies, each of which is named by the age of its clues.
type ages map[int]bool

func (a ages) includes(other ages) bool {
	for age := range other {
		if !a[age] {
			return false
		}
	}
	return true
}

// repliesByVersion returns the replies for which each version has a clue. The function versionsOf says which versions of a match count.
func repliesByVersion(clues []clue, matches []match, versionsOf func(match) []string) map[string]ages {
	replies := 0
	for _, c := range clues {
		replies = max(replies, c.age+1)
	}
	known := make(map[string]ages)
	for i, c := range clues {
		for _, version := range versionsOf(matches[i]) {
			if known[version] == nil {
				known[version] = make(ages)
			}
			known[version][c.age] = true
			for age := c.age; c.ofHistory && age < replies; age++ {
				known[version][age] = true
			}
		}
	}
	return known
}

// bestExplaining returns the versions that know the most of a conversation's replies, since a common exchange such as a
// greeting may be known to any. Among equals, it returns those that have the most telling clues. But if they
// know different replies, it returns them all, and reports that dispute. A version that knows a reply which they lack disputes
// them too, if it has begun each of theirs alike, since the client may have cut those.
func bestExplaining(clues []clue, matches []match, mayHaveGiven map[string]ages) (best []string, isDisputed bool) {
	known := repliesByVersion(clues, matches, func(m match) []string { return m.versions })
	for _, version := range slices.Sorted(maps.Keys(known)) {
		switch {
		case best == nil || len(known[version]) > len(known[best[0]]):
			best = []string{version}
		case len(known[version]) == len(known[best[0]]):
			best = append(best, version)
		}
	}
	for _, version := range slices.Sorted(maps.Keys(known)) {
		most := known[best[0]]
		if !slices.Contains(best, version) && !most.includes(known[version]) && mayHaveGiven[version].includes(most) {
			best = append(best, version)
		}
	}
	if slices.ContainsFunc(best, func(version string) bool { return !maps.Equal(known[version], known[best[0]]) }) {
		return best, true
	}
	for _, m := range matches {
		if narrowed := slices.DeleteFunc(slices.Clone(best), func(version string) bool { return !slices.Contains(m.versions, version) }); len(narrowed) > 0 {
			best = narrowed
		}
	}
	return best, false
}
