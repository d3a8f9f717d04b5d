package index

import (
	"bytes"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/popularity"
)

// SetProfile counts the operator's sample chats in the demand for a model's slices, replacing any earlier
// sample. Each chat has the vote of one network, so real chatters soon outweigh them, and they do not mark the
// model as in use. The profile must be zero, or have a count for each slice.
func (m *Model) SetProfile(p popularity.Profile) {
	m.tallyProfile(-1)
	m.profile = p
	m.tallyProfile(+1)
	m.demand.refreshedAt = time.Time{}
}

// SetEncodedProfile is like SetProfile, but costs little if the profile is the one that it was last given.
func (m *Model) SetEncodedProfile(encoded []byte) error {
	if bytes.Equal(encoded, m.encodedProfile) {
		return nil
	}
	m.encodedProfile = encoded
	p, err := popularity.Decode(encoded, len(m.Slices))
	m.SetProfile(p)
	return err
}

// tallyProfile adds the profile's votes to the counts, or with a sign of -1 takes them off.
func (m *Model) tallyProfile(sign int32) {
	votesOf := func(chats int32) votes { return votes{ballots: sign * chats, weight: sign * chats * wholeVote} }
	for i, uses := range m.profile.Uses {
		m.Slices[i].asked.add(votesOf(int32(uses)))
	}
	for layer := range m.reached {
		m.reached[layer].add(votesOf(int32(m.profile.Chats)))
	}
}
