package catalog

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAnInviteIsFoundAsMailAndChatProgramsLeaveIt(t *testing.T) {
	clean := Invite{Root: Key{1}, Trackers: []wire.Peer{{ID: wire.PeerID{2}, Addrs: []string{"192.0.2.1:4100"}}}}.String()
	for _, text := range []string{
		clean + "\nSee you there", "> " + clean[:70] + "\r\n> " + clean[70:] + "\r\n> Thanks", clean[:40] + " " + clean[40:],
		"_" + clean + "_", "__" + clean + "__", "K" + clean[1:],
		clean[:4] + "\u200b" + clean[4:70] + "\u00ad" + clean[70:], clean[:40] + `\` + clean[40:], clean[:75] + "=\r\n" + clean[75:],
	} {
		if got, err := ParseInvite(text); err != nil || got.String() != clean || !IsInvite(text) {
			t.Errorf("%q gives %v", text, err)
		}
	}
	if _, err := ParseInvite(clean[:len(clean)-4] + "\nThanks"); err == nil {
		t.Error("an invite that is cut short is accepted")
	}
}
