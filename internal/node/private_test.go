package node

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

func TestPrivacyOutlastsAStartWithoutTheDrive(t *testing.T) {
	for name, begin := range map[string]func(dir string) error{
		"this version": func(dir string) error {
			_, err := settlePrivacy(dir, true)
			return err
		},
		"an earlier version": func(dir string) error { return os.WriteFile(filepath.Join(dir, PrivateFile), nil, 0o600) },
	} {
		dir := t.TempDir()
		drive := filepath.Join(dir, SlicesDir)
		secret := store.FileOf(drive, manifest.Cut([]byte("weights"), 512).Slice()).Path
		step := func(what string, err error, asked, want bool) {
			t.Helper()
			got, settleErr := settlePrivacy(dir, asked)
			if err := errors.Join(err, settleErr); err != nil || got != want {
				t.Fatalf("private since %s, %s: private is %v, with the error %v", name, what, got, err)
			}
		}
		step("after a chat", errors.Join(os.Mkdir(drive, 0o700), begin(dir), os.WriteFile(secret, nil, 0o600)), false, true)
		step("with no folder", os.Rename(drive, drive+".away"), false, true)
		step("after a private chat on the bare mount point", errors.Join(os.MkdirAll(drive, 0o700), os.WriteFile(secret, nil, 0o600)), true, true)
		step("after that chat's weights are deleted", os.Remove(secret), false, true)
		step("with the drive back", errors.Join(os.RemoveAll(drive), os.Rename(drive+".away", drive)), false, true)
		step("after the weights are deleted", os.Remove(secret), false, false)
		if left, _ := os.ReadDir(drive); len(left) > 0 {
			t.Errorf("%s is left", left[0].Name())
		}
	}
}

func TestAnEarlierVersionsPrivacyOutlastsAFirstStartWithoutTheDrive(t *testing.T) {
	dir := t.TempDir()
	drive := filepath.Join(dir, SlicesDir)
	if err := errors.Join(os.Mkdir(drive, 0o700), os.WriteFile(filepath.Join(dir, PrivateFile), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, asked := range []bool{false, true, false} {
		if private, err := settlePrivacy(dir, asked); !private || err != nil {
			t.Fatalf("private is %v, with the error %v", private, err)
		}
	}
}

func TestAnEarlierVersionsPrivacyOutlastsAChatAndARemovalWithoutTheDrive(t *testing.T) {
	dir := t.TempDir()
	bare := filepath.Join(dir, SlicesDir)
	secret := manifest.Cut([]byte("weights"), 512).Slice()
	start := func(when string, err error) {
		t.Helper()
		if private, settleErr := settlePrivacy(dir, false); !private || errors.Join(err, settleErr) != nil {
			t.Fatalf("%s, private is %v, with the error %v", when, private, errors.Join(err, settleErr))
		}
	}
	start("at first", errors.Join(os.Mkdir(bare, 0o700), os.WriteFile(filepath.Join(dir, PrivateFile), nil, 0o600)))
	start("after a chat", errors.Join(readPublicList(dir).strike(secret.Hash), os.WriteFile(store.FileOf(bare, secret).Path, nil, 0o600)))
	start("after its removal", os.Remove(store.FileOf(bare, secret).Path))
}

func TestPrivacyThatBeganWithoutTheDriveCoversIt(t *testing.T) {
	dir := t.TempDir()
	here := filepath.Join(dir, SlicesDir)
	secret := manifest.Cut([]byte("weights"), 512).Slice()
	start := func(asked, want bool, err error) {
		t.Helper()
		got, settleErr := settlePrivacy(dir, asked)
		if err := errors.Join(err, settleErr); err != nil || got != want {
			t.Fatalf("private is %v, with the error %v", got, err)
		}
	}
	start(true, true, nil)
	// The drive is mounted while the chatter runs, and a chat fetches a slice.
	err := errors.Join(os.Rename(here, here+".bare"), os.Mkdir(here, 0o700),
		readPublicList(dir).strike(secret.Hash), os.WriteFile(store.FileOf(here, secret).Path, nil, 0o600))
	start(false, true, errors.Join(err, os.Rename(here, here+".drive"), os.Rename(here+".bare", here)))
	start(false, true, errors.Join(os.RemoveAll(here), os.Rename(here+".drive", here)))
	start(false, false, os.Remove(store.FileOf(here, secret).Path))
}

func TestPrivacyOutlastsAnUnreadableListWhileTheDriveIsAway(t *testing.T) {
	dir := t.TempDir()
	here := filepath.Join(dir, SlicesDir)
	list := filepath.Join(dir, PrivateFile)
	secret := manifest.Cut([]byte("weights"), 512).Slice()
	file := store.FileOf(here, secret).Path
	start := func(asked bool, err error) {
		t.Helper()
		if private, settleErr := settlePrivacy(dir, asked); !private || errors.Join(err, settleErr) != nil {
			t.Fatalf("private is %v, with the error %v", private, errors.Join(err, settleErr))
		}
	}
	start(true, nil)
	start(false, errors.Join(os.WriteFile(file, nil, 0o600), os.Rename(here, here+".away"), os.Mkdir(here, 0o700), os.WriteFile(file, nil, 0o600)))
	unread := &publicList{path: list}
	start(false, errors.Join(unread.strike(secret.Hash), os.Remove(file)))
	start(false, errors.Join(os.RemoveAll(here), os.Rename(here+".away", here)))
}

func TestACopyOfThePrivateSlicesIsStillPrivateAfterTheyAreDeleted(t *testing.T) {
	dir := t.TempDir()
	here := filepath.Join(dir, SlicesDir)
	file := store.FileOf(here, manifest.Cut([]byte("weights"), 512).Slice()).Path
	start := func(asked, want bool, err error) {
		t.Helper()
		if want && !asked && (!HoldsPrivateSlices(dir) || !MayBePrivate(dir)) {
			t.Error("before the start, the chatter does not look private")
		}
		if got, settleErr := settlePrivacy(dir, asked); got != want || errors.Join(err, settleErr) != nil {
			t.Fatalf("private is %v, with the error %v", got, errors.Join(err, settleErr))
		}
	}
	start(true, true, nil)
	start(false, false, errors.Join(os.WriteFile(file, nil, 0o600), os.CopyFS(here+".copy", os.DirFS(here)), os.Remove(file)))
	start(false, true, errors.Join(os.RemoveAll(here), os.Rename(here+".copy", here)))
	start(false, true, nil)
	start(false, false, os.Remove(filepath.Join(dir, PrivateFile)))
	start(false, false, nil)
}

func TestASliceThatAPublicChatLeftUnfinishedIsPrivateOnlyOnceItIsContinued(t *testing.T) {
	dir := t.TempDir()
	weights := bytes.Repeat([]byte("weights "), 128)
	hashes := manifest.Cut(weights, 512)
	firstChunk, err := hashes.Verify(0, weights[:512])
	if err != nil {
		t.Fatal(err)
	}
	fetch := func(opts store.Options) {
		t.Helper()
		s, err := store.Open(filepath.Join(dir, SlicesDir), opts)
		if err != nil {
			t.Fatal(err)
		}
		_, beginErr := s.Begin(hashes, false)
		_, putErr := s.Put(firstChunk)
		if err := errors.Join(beginErr, putErr, s.Close()); err != nil {
			t.Fatal(err)
		}
	}

	fetch(store.Options{})
	if _, err := settlePrivacy(dir, true); err != nil || HoldsPrivateSlices(dir) {
		t.Fatalf("a private start that fetched nothing made the chatter private for good, or failed: %v", err)
	}
	fetch(store.Options{BeforeAdd: readPublicList(dir).strike})
	if !HoldsPrivateSlices(dir) {
		t.Error("the next start would show which slice a private chat has continued")
	}
}
