package pager

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

const (
	// crowdedPause is the longest time between two tries to get room on the disk.
	crowdedPause = 200 * time.Millisecond
	// crowdedPatience is how long a chat keeps trying to get room that no other download holds, before it fails.
	crowdedPatience = 20 * time.Second
	// crowdedTries is the fewest times that a chat tries to get room, even if its time is up, since the machine may have
	// been asleep.
	crowdedTries = 4
)

// Room shares one store between chats, pulls and exports, so that none of them waits for ever for room that another holds.
//
// A turn holds its model's dense weights from beginning to end, so it is admitted only when those and one expert fit beside
// the running turns'. Everything else is held for one download at a time, by a holder that asks for nothing more meanwhile.
// So whoever finds no room need only wait for the holders, and then ask for less.
type Room struct {
	store *store.Store
	// entrance is a semaphore that admits turns in the order of their arrival.
	entrance chan struct{}
	// crowded is a semaphore that the chat that is waiting for room holds. No other download begins meanwhile.
	crowded chan struct{}

	// pinnedBytes is the size of the groups of experts that chats have acquired or are downloading.
	pinnedBytes atomic.Int64

	mu sync.Mutex
	// turns counts the admitted turns of each model.
	turns map[*Pager]int
	// holders counts the downloads that hold room now, and holds counts all that ever have.
	holders, holds int
	// downloading counts the holders whose slices are still on their way.
	downloading int
	// pulls holds what each running pull has reserved.
	pulls map[*reservation]bool
	// freed is closed and replaced whenever a turn or a holder lets go.
	freed chan struct{}
}

type reservation struct {
	model   *manifest.Manifest
	indexes []int
	bytes   int64
}

// NewRoom returns the Room of a store. All of a node's Pagers share one.
func NewRoom(s *store.Store) *Room {
	return &Room{
		store: s, entrance: make(chan struct{}, 1), crowded: make(chan struct{}, 1),
		turns: make(map[*Pager]int), pulls: make(map[*reservation]bool), freed: make(chan struct{}),
	}
}

// admit waits until a turn of p fits beside the running turns of other models.
func (r *Room) admit(ctx context.Context, p *Pager) (leave func(), err error) {
	defer noteWait(ctx, time.Now())
	if !acquire(ctx, r.entrance) {
		return nil, context.Cause(ctx)
	}
	defer func() { <-r.entrance }()
	for {
		others := r.othersBytes(p)
		if others == 0 || others+p.footprint().minBytes() <= r.capacityBytes() {
			break
		}
		if !r.pause(ctx) {
			return nil, context.Cause(ctx)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.turns[p]++
	r.keepPromises()
	return r.releaser(func() {
		r.turns[p]--
		if r.turns[p] == 0 {
			delete(r.turns, p)
		}
		r.keepPromises()
	}), nil
}

// keepPromises lets the admitted turns have the least room that they need even if the cap is lowered under them. Otherwise
// each would wait for the others' dense weights. The caller must hold r.mu.
func (r *Room) keepPromises() {
	var bytes int64
	for p := range r.turns {
		bytes += p.footprint().minBytes()
	}
	if bytes > 0 {
		bytes += r.store.Room.KeptBytes()
	}
	r.store.Room.SetFloor(bytes)
}

// capacityBytes returns how many bytes of slices the store can have at once, beside the kept versions. On a disk that has less
// than its headroom free, that is what it has already.
func (r *Room) capacityBytes() int64 {
	usedBytes, capBytes := r.store.Room.Usage()
	keptBytes := r.store.Room.KeptBytes()
	return min(capBytes-keptBytes, max(usedBytes-keptBytes, r.store.Room.CapacityBytes()))
}

// othersBytes returns the least room that the running turns of models other than p's need.
func (r *Room) othersBytes(p *Pager) (bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for other := range r.turns {
		if other != p {
			bytes += other.footprint().minBytes()
		}
	}
	return bytes
}

// tooManyError implements engine.TooManyError.
type tooManyError struct{ error }

func (tooManyError) TooMany()        {}
func (e tooManyError) Unwrap() error { return e.error }

// take calls try, which downloads slices for a chat, until it finds room. If divisible is true, it returns
// a tooManyError instead of waiting for room that no other download holds. After a success, the caller counts as a
// holder until it calls release.
func (r *Room) take(ctx context.Context, divisible bool, try func() error) (release func(), err error) {
	if len(r.crowded) == 0 {
		if release, _, err := r.attempt(try); !errors.Is(err, store.ErrFull) {
			return release, err
		}
	}
	if !acquire(ctx, r.crowded) {
		return nil, context.Cause(ctx)
	}
	defer func() { <-r.crowded }()
	for waited := time.Duration(0); ; {
		began := time.Now()
		release, alone, err := r.attempt(try)
		switch {
		case !errors.Is(err, store.ErrFull) || waited >= crowdedPatience:
			return release, err
		case alone && divisible:
			return nil, tooManyError{err}
		case !alone && !r.held(): // The other holders have let go meanwhile, so there is no need to pause.
		case !r.pause(ctx):
			return nil, context.Cause(ctx)
		case alone && r.pinnedBytes.Load() == 0:
			waited += min(time.Since(began), crowdedPatience/crowdedTries)
		}
	}
}

// notePinned counts some bytes of experts as pinned until release is called, and returns how many other chats have pinned. A chat
// may have to wait long for its turn to read them, but then lets go, so whoever lacks their room does not give up meanwhile.
func (r *Room) notePinned(bytes int64) (othersBytes int64, release func()) {
	return r.pinnedBytes.Add(bytes) - bytes, r.releaser(func() { r.pinnedBytes.Add(-bytes) })
}

// regain calls try, which downloads a damaged slice again, until it finds room. Another download may have taken the room
// that the slice had. The caller may be a holder, for whom the chats that lack room are waiting, so it does not queue behind them.
func (r *Room) regain(ctx context.Context, try func() error) error {
	for waited := time.Duration(0); ; {
		began := time.Now()
		err := try()
		if !errors.Is(err, store.ErrFull) || waited >= crowdedPatience {
			return err
		}
		if !r.pause(ctx) {
			return context.Cause(ctx)
		}
		if !r.isDownloading() {
			waited += min(time.Since(began), crowdedPatience/crowdedTries)
		}
	}
}

// Yield calls try, which downloads slices for a pull or an export, but lets any chat that lacks room go first. If try finds
// no room, Yield calls it again for as long as chats may be the reason.
func (r *Room) Yield(ctx context.Context, try func() error) error {
	for tries := 0; ; {
		if !acquire(ctx, r.crowded) {
			return context.Cause(ctx)
		}
		<-r.crowded
		chatting := r.chatting()
		release, _, err := r.attempt(try)
		if err == nil {
			release()
		}
		if !chatting && !r.chatting() {
			tries++
		}
		if !errors.Is(err, store.ErrFull) || tries == crowdedTries {
			return err
		}
		if !ctxtime.Sleep(ctx, crowdedPause) {
			return context.Cause(ctx)
		}
	}
}

// AwaitQuiet waits until no turn is running, and reports whether it got that far before ctx ended.
func (r *Room) AwaitQuiet(ctx context.Context) bool {
	for r.chatting() {
		if !r.pause(ctx) {
			return false
		}
	}
	return true
}

// Reserve records that a pull will keep some slices of a model in the store, until release is called. It returns the size of each slice
// that other pulls have reserved, and that the model lacks. Those do not change as the pulls go on.
func (r *Room) Reserve(model *manifest.Manifest, indexes []int) (others map[manifest.Hash]int, release func()) {
	own := &reservation{model: model, indexes: indexes}
	for _, i := range indexes {
		own.bytes += int64(model.SliceBytes(i))
	}
	r.mu.Lock()
	pulls := slices.Collect(maps.Keys(r.pulls))
	r.pulls[own] = true
	r.mu.Unlock()
	others = make(map[manifest.Hash]int)
	for _, pull := range pulls {
		for _, i := range pull.indexes {
			if slice := pull.model.Slice(i); !model.Contains(slice.Hash) {
				others[slice.Hash] = slice.Bytes
			}
		}
	}
	return others, r.releaser(func() { delete(r.pulls, own) })
}

// reservedBytes returns how much the pulls of all models but one have reserved, apart from what they have stored of kept versions.
// Pulls of one model share their slices.
func (r *Room) reservedBytes(except manifest.ModelID) (bytes int64) {
	r.mu.Lock()
	largest := make(map[manifest.ModelID]reservation)
	for pull := range r.pulls {
		if id := pull.model.ID(); id != except && pull.bytes > largest[id].bytes {
			largest[id] = *pull
		}
	}
	r.mu.Unlock()
	kept := r.store.Cache.Kept()
	for _, pull := range largest {
		storedBytes := r.store.Room.WholeBytes(func(h manifest.Hash) bool { return pull.model.Contains(h) && kept.Covers(h) })
		bytes += max(pull.bytes-storedBytes, 0)
	}
	return bytes
}

func (r *Room) held() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.holders > 0
}

func (r *Room) isDownloading() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.downloading > 0
}

func (r *Room) chatting() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.turns) > 0
}

// attempt calls try as a holder, which it remains after a success until release is called. It also reports whether there
// was no other holder at any time during the call.
func (r *Room) attempt(try func() error) (release func(), alone bool, err error) {
	r.mu.Lock()
	r.holders++
	r.holds++
	r.downloading++
	alone = r.holders == 1
	holds := r.holds
	r.mu.Unlock()
	release = r.releaser(func() { r.holders-- })

	err = try()
	r.mu.Lock()
	r.downloading--
	alone = alone && r.holds == holds
	r.mu.Unlock()
	if err != nil {
		release()
		return nil, alone, err
	}
	return release, alone, nil
}

// releaser returns a function that calls undo once, under the lock, and wakes whoever waits for room.
func (r *Room) releaser(undo func()) func() {
	return sync.OnceFunc(func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		undo()
		close(r.freed)
		r.freed = make(chan struct{})
	})
}

// pause waits until there may be more room, and reports whether ctx is still live.
func (r *Room) pause(ctx context.Context) bool {
	r.mu.Lock()
	freed := r.freed
	r.mu.Unlock()
	select {
	case <-freed:
	case <-time.After(crowdedPause):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func acquire(ctx context.Context, semaphore chan<- struct{}) bool {
	select {
	case semaphore <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}
