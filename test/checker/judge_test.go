//go:build linux

package main

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"
)

func TestJudge(t *testing.T) {
	span := func(fromS, toS int64, e event) event {
		e.Node = "a"
		e.Began = time.Unix(fromS, 0)
		e.Ended = time.Unix(toS, 0)
		return e
	}
	turnOf := func(seconds int64, t turn) event {
		t.Reference = "the reply"
		return span(10, 10+seconds, event{Turn: &t})
	}
	faultOf := func(fromS, toS int64, kind string) event { return span(fromS, toS, event{Fault: &fault{Kind: kind}}) }
	refused := turn{Error: noHolder, Alone: true, Patience: time.Minute}
	versions := []string{"a b", "c d"}
	first := span(0, 1, event{Listing: &listing{Catalog: 1, Version: "m@1", Index: 0}})
	forged := span(0, 1, event{Listing: &listing{Catalog: 1, Version: "m@1", Index: 0, Forged: true}})
	second := span(2, 3, event{Listing: &listing{Catalog: 2, Version: "m@2", Index: 1}})
	longAgo := span(-70, -69, second)
	oldReply := func(catalog, trackers int64, named namedVersion) event {
		named.Version = cmp.Or(named.Version, "m@1")
		return turnOf(1, turn{Reply: "a b", Versions: versions, Named: named, Catalog: catalog, Trackers: trackers})
	}
	replaced := namedVersion{Retired: "replaced"}
	genuine := event{Disk: &disk{Genuine: true, Slices: map[string]string{"x": "1", "y": "2"}}}
	listed := event{Disk: &disk{Listed: true, Slices: map[string]string{"x": ""}}}

	for name, c := range map[string]struct {
		record []event
		broken []promise
	}{
		"a right reply":                       {record: []event{turnOf(1, turn{Reply: "the reply"})}},
		"a short reply":                       {[]event{turnOf(1, turn{Reply: "the"})}, []promise{verified, exact}},
		"a wrong start, then a death":         {[]event{turnOf(1, turn{Reply: "a", Error: hungUp}), faultOf(9, 12, kill)}, []promise{verified, exact}},
		"a right start, then a death":         {record: []event{turnOf(1, turn{Reply: "the", Error: hungUp}), faultOf(9, 12, kill)}},
		"a hang-up after a death":             {[]event{turnOf(1, turn{Error: hungUp}), faultOf(1, 9, kill)}, []promise{survives}},
		"a hang-up in a pause":                {[]event{turnOf(1, turn{Error: hungUp}), faultOf(9, 12, pause)}, []promise{survives}},
		"no holder, in a short cut":           {[]event{turnOf(60, turn{Error: noHolder}), faultOf(9, 12, cut)}, []promise{survives}},
		"no room, on a full disk":             {record: []event{turnOf(1, turn{Error: "no room"}), faultOf(9, 12, fullDisk)}},
		"no room, otherwise":                  {[]event{turnOf(1, turn{Error: "no room"})}, []promise{survives}},
		"a refusal on time":                   {record: []event{turnOf(61, refused)}},
		"an early refusal":                    {[]event{turnOf(59, refused)}, []promise{exact}},
		"a late refusal":                      {[]event{turnOf(76, refused)}, []promise{exact}},
		"a refusal to repeat":                 {[]event{turnOf(61, turn{Error: noHolder, Alone: true, Repeat: true})}, []promise{offline}},
		"news that is on its way":             {record: []event{first, second, oldReply(1, 1, namedVersion{Confirmed: true})}},
		"news that never came":                {[]event{first, longAgo, oldReply(1, 1, namedVersion{Confirmed: true})}, []promise{exact}},
		"an unnamed version":                  {[]event{first, turnOf(1, turn{Reply: "a b", Versions: versions})}, []promise{exact}},
		"a misnamed version":                  {[]event{first, second, oldReply(2, 1, namedVersion{Version: "m@2"})}, []promise{exact}},
		"a replaced version, offline":         {record: []event{first, second, oldReply(2, 0, replaced)}},
		"a replaced version, cut off":         {record: []event{first, second, faultOf(5, 9, cut), oldReply(2, 1, replaced)}},
		"a replaced version, online":          {[]event{first, second, oldReply(2, 1, replaced)}, []promise{exact}},
		"a replaced version, unmarked":        {[]event{first, second, oldReply(2, 0, namedVersion{})}, []promise{exact}},
		"a thief's version, offline":          {[]event{forged, second, oldReply(2, 0, replaced)}, []promise{exact}},
		"a thief's version, lossy":            {[]event{forged, second, faultOf(9, 12, lossy), oldReply(2, 0, replaced)}, []promise{exact}},
		"a thief's, after an old disk":        {record: []event{forged, second, faultOf(9, 12, oldDisk), oldReply(2, 0, replaced)}},
		"a shutdown in a leave":               {record: []event{turnOf(1, turn{Error: "this kestrel is shutting down"}), faultOf(9, 12, leave)}},
		"another error in a leave":            {[]event{turnOf(1, turn{Error: "file does not exist"}), faultOf(9, 12, leave)}, []promise{survives}},
		"a mix of two versions":               {[]event{turnOf(1, turn{Reply: "a d", Versions: versions})}, []promise{verified, exact}},
		"a withdrawal in mid-reply":           {record: []event{second, turnOf(1, turn{Reply: "c", Error: "replaced or withdrawn", Versions: versions, Named: namedVersion{Version: "m@2"}})}},
		"a listed model is unknown":           {[]event{first, second, turnOf(1, turn{Error: "unknown model", Versions: versions, Catalog: 2})}, []promise{exact}},
		"a lasting model is unknown":          {[]event{turnOf(1, turn{Error: "unknown model"})}, []promise{survives}},
		"a refusal under a ban":               {record: []event{turnOf(1, turn{Error: "banned"}), faultOf(9, 12, ban)}},
		"a refusal after a ban":               {[]event{turnOf(1, turn{Error: "banned"}), faultOf(1, 9, ban)}, []promise{survives}},
		"no repeat under a ban":               {[]event{turnOf(1, turn{Error: "banned", Alone: true, Repeat: true}), faultOf(9, 12, ban)}, []promise{offline}},
		"a refusal after a resume":            {[]event{turnOf(1, turn{Error: "paused"}), faultOf(1, 9, suspend)}, []promise{survives}},
		"an engine that was killed":           {record: []event{turnOf(1, turn{Reply: "the", Error: engineKilled}), faultOf(9, 12, killEngine)}},
		"an engine that crashed":              {[]event{turnOf(1, turn{Error: "llama.cpp stopped unexpectedly (signal: aborted)"}), faultOf(9, 12, killEngine)}, []promise{survives}},
		"an engine that cannot start":         {[]event{turnOf(1, turn{Error: "cannot start llama.cpp's process"}), faultOf(9, 12, killEngine)}, []promise{survives}},
		"an engine that stays dead":           {[]event{turnOf(1, turn{Error: engineKilled}), faultOf(1, 9, killEngine)}, []promise{survives}},
		"shrinking below the floor":           {record: []event{{Deletion: &deletion{Others: 1, Shrinking: true}}}},
		"shrinking by a last copy":            {[]event{{Deletion: &deletion{Shrinking: true}}}, []promise{copies}},
		"a modest count":                      {record: []event{{Claim: &claim{Counted: []int{0, 2}, AtMost: []int{0, 1, 1}}}}},
		"a count with a copy too many":        {[]event{{Claim: &claim{Counted: []int{1, 0, 1}, AtMost: []int{0, 2}}}}, []promise{copies}},
		"a count of the wrong slice":          {[]event{{Claim: &claim{Counted: []int{0, 1, 1}, AtMost: []int{0, 1, 1}, Overcounted: []string{"x"}}}}, []promise{copies}},
		"ready too soon":                      {[]event{{Claim: &claim{Counted: []int{1, 0, 0, 5}, AtLeast: 3}}}, []promise{survives}},
		"a rash deletion":                     {[]event{{Deletion: &deletion{Others: 2}}}, []promise{copies}},
		"a retired spare copy goes":           {record: []event{{Deletion: &deletion{Others: 1, Passing: true}}}},
		"a retired last copy goes":            {[]event{{Deletion: &deletion{Passing: true}}}, []promise{copies}},
		"a retired copy that the seed has":    {record: []event{{Deletion: &deletion{Passing: true, OnOrigin: true, NeedsOrigin: true}}}},
		"a retired copy on a stranger's word": {[]event{{Deletion: &deletion{Others: 5, Passing: true, NeedsOrigin: true}}}, []promise{copies}},
		"shrinking on a stranger's word":      {[]event{{Deletion: &deletion{Others: 5, Shrinking: true, NeedsOrigin: true}}}, []promise{copies}},
		"a last copy beside the seed":         {[]event{{Deletion: &deletion{Shrinking: true, OnOrigin: true}}}, []promise{copies}},
		"a damaged spare copy goes":           {record: []event{{Deletion: &deletion{Others: 1, Damaged: true}}}},
		"a damaged last copy goes":            {[]event{{Deletion: &deletion{Damaged: true}}}, []promise{copies}},
		"an intact disk":                      {record: []event{genuine, listed, {Disk: &disk{Slices: map[string]string{"x": "1"}}}}},
		"a torn slice":                        {[]event{genuine, listed, {Disk: &disk{Slices: map[string]string{"x": "0"}}}}, []promise{verified}},
		"a lost slice":                        {[]event{genuine, listed, {Disk: &disk{Slices: map[string]string{"y": "2"}}}}, []promise{copies}},
	} {
		t.Run(name, func(t *testing.T) {
			v := judge(c.record, 15*time.Second)
			if got := slices.Sorted(maps.Keys(v.broken)); !slices.Equal(got, c.broken) {
				t.Errorf("broken: %v, want promises %v", v.broken, c.broken)
			}
		})
	}
}

func TestJudgeRates(t *testing.T) {
	for name, c := range map[string]struct {
		rate         rate
		broken, gaps int
	}{
		"a cap that is used":         {rate: rate{Bytes: 1050, CapBytesPerS: 100}},
		"a cap that is passed":       {rate: rate{Bytes: 1250, CapBytesPerS: 100}, broken: 1},
		"a cap that is never neared": {rate: rate{Bytes: 200, CapBytesPerS: 100}, gaps: 1},
		"a paused node":              {rate: rate{CapBytesPerS: 100, Idle: true}},
	} {
		t.Run(name, func(t *testing.T) {
			v := judge([]event{{Began: time.Unix(0, 0), Ended: time.Unix(10, 0), Rate: &c.rate}}, 0)
			if len(v.broken[caps]) != c.broken || len(v.gaps) != c.gaps {
				t.Errorf("broken: %v; gaps: %v", v.broken, v.gaps)
			}
		})
	}
}

func TestJudgeSeparateMachines(t *testing.T) {
	zero := time.Unix(0, 0)
	over := zero.Add(time.Minute)
	held := &disk{Slices: map[string]string{"x": "1"}}
	whole := func() []event {
		record := []event{
			{Disk: &disk{Genuine: true, Slices: held.Slices}},
			{Node: "c", Began: zero, Start: &start{Role: chatter, Machines: 4, Length: time.Minute, Turns: 1}},
			{Node: "c", Turn: &turn{Reply: "a", Reference: "a"}},
			{Node: "c", End: &end{}},
		}
		for _, name := range []string{"d1", "d2", "d3"} {
			record = append(record,
				event{Node: name, Began: zero, Start: &start{Role: donor, Machines: 4, Length: time.Minute}},
				event{Node: name, Ended: over, Disk: held},
				event{Node: name, End: &end{}})
		}
		return record
	}
	without := func(lost func(event) bool) []event { return slices.DeleteFunc(whole(), lost) }
	diedEarly := whole()
	diedEarly[len(diedEarly)-2].Ended = zero.Add(time.Second)

	for name, c := range map[string]struct {
		record []event
		broken []promise
		gaps   int
	}{
		"a whole record":           {record: whole()},
		"a machine with no record": {record: without(func(e event) bool { return e.Node == "c" }), gaps: 1},
		"a machine that vanished":  {record: without(func(e event) bool { return e.Node == "c" && e.End != nil }), gaps: 1},
		"no genuine slices":        {without(func(e event) bool { return e.Node == "" }), []promise{verified}, 1},
		"a turn never answered":    {record: without(func(e event) bool { return e.Turn != nil }), broken: []promise{survives}},
		"a copy on a dead donor":   {record: diedEarly, broken: []promise{copies}},
	} {
		t.Run(name, func(t *testing.T) {
			v := judge(c.record, 0)
			if got := slices.Sorted(maps.Keys(v.broken)); !slices.Equal(got, c.broken) || len(v.gaps) != c.gaps {
				t.Errorf("broken: %v; gaps: %v", v.broken, v.gaps)
			}
		})
	}
}

func TestAnAttackThatNeverLandsIsAGap(t *testing.T) {
	gapsAfter := func(hits int64) int {
		v := judge([]event{{Fault: &fault{Kind: "attack: " + frameAttack, Role: botnet, Hits: hits}}}, 0)
		v.demandCoverage(true)
		return len(v.gaps)
	}
	if missed, landed := gapsAfter(0), gapsAfter(1); missed != landed+1 {
		t.Errorf("there are %d gaps if it misses, and %d if it lands", missed, landed)
	}
}
