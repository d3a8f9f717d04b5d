package publish

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

// The catalogue tags each named invite, so that a restored folder recognises the name of one that was made after its backup,
// and a successor those from before the takeover.

const (
	// tagKeyFile, among the tickets, holds the secret of a tagKey.
	tagKeyFile = "names.key"
	// noName is the tag of an entry that stands for a donor's id.
	noName = "-"
)

// A tagKey makes the tags of names. It is empty if the folder has none.
type tagKey []byte

func (t ticketDir) tagKey() tagKey {
	secret, _ := os.ReadFile(filepath.Join(string(t), tagKeyFile)) // Without it, lost names only stay lost.
	return secret
}

// makeTagKey gives the folder a tagKey, unless it has one. The caller must hold the folder's lock.
func (t ticketDir) makeTagKey() {
	if len(t.tagKey()) == 0 {
		_ = t.saveTagKey(tagKey(rand.Text())) // The next change tries again.
	}
}

func (t ticketDir) saveTagKey(k tagKey) error {
	if err := durable.Mkdir(string(t), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(string(t), tagKeyFile), k, 0o600)
}

func (k tagKey) sum(text string, bytes int) string {
	mac := hmac.New(sha256.New, k)
	mac.Write([]byte(text))
	return hex.EncodeToString(mac.Sum(nil)[:bytes])
}

// id begins each of the key's tags, which tells them from another folder's.
func (k tagKey) id() string { return k.sum("", 2) }

func (k tagKey) tag(name string) string { return k.id() + k.sum(name, 5) }

// named returns the valid invites that c tags with a name.
func (k tagKey) named(c catalog.Catalog, name string) []catalog.Key {
	return k.byTag(c)[k.tag(name)]
}

// byTag returns the valid invites by their tags, or none if the key is empty.
func (k tagKey) byTag(c catalog.Catalog) map[string][]catalog.Key {
	invites := make(map[string][]catalog.Key)
	for _, key := range c.Invites {
		if tag := c.NameTags[key.String()]; len(k) > 0 && tag != "" {
			invites[tag] = append(invites[tag], key)
		}
	}
	return invites
}

// recognises reports whether the key could tell if some name were that of an invite.
func (k tagKey) recognises(c catalog.Catalog, invite catalog.Key) bool {
	tag := c.NameTags[invite.String()]
	return tag == noName || (len(k) > 0 && strings.HasPrefix(tag, k.id()))
}

func (d *draft) setNameTag(invite catalog.Key, tag string) {
	if d.NameTags == nil {
		d.NameTags = make(map[string]string)
	}
	d.NameTags[invite.String()] = tag
}

// dropNameTags forgets the names of the invites that are no longer valid.
func (d *draft) dropNameTags() {
	valid := make(map[string]bool, len(d.Invites))
	for _, key := range d.Invites {
		valid[key.String()] = true
	}
	maps.DeleteFunc(d.NameTags, func(key, _ string) bool { return !valid[key] })
}
