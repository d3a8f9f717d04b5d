package engine

import (
	"encoding/json"
	"errors"
	"math"
	"reflect"
	"testing"
)

func TestASettingOfZeroIsNotAMissingOne(t *testing.T) {
	var got Sampling
	if err := json.Unmarshal([]byte(`{"temperature": 0, "top_p": null, "top_k": 4}`), &got); err != nil {
		t.Fatal(err)
	}
	if want := (Sampling{Temperature: Given(0.0), TopK: Given(4)}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if text, err := json.Marshal(got); err != nil || string(text) != `{"temperature":0,"top_k":4}` {
		t.Errorf("it is written as %s: %v", text, err)
	}
}

func TestSettingsOutOfRangeAreTheRequestsFault(t *testing.T) {
	for _, s := range []Sampling{
		{Temperature: Given(-1.0)}, {TopK: Given(-1)}, {TopP: Given(1.1)}, {MinP: Given(-0.1)},
		{RepeatPenalty: Given(0.0)}, {RepeatLastN: Given(-2)},
	} {
		if _, ok := errors.AsType[*RequestError](s.Check()); !ok {
			t.Errorf("%+v gave %v", s, s.Check())
		}
	}
	if err := new(Sampling).Check(); err != nil {
		t.Error(err)
	}
}

func TestSettingsThatWouldOverflowALogitAreRefused(t *testing.T) {
	for _, s := range []Sampling{
		{Temperature: Given(1e39)}, {Temperature: Given(math.NaN())}, {RepeatPenalty: Given(1e-40)}, {RepeatPenalty: Given(1e39)},
		{PresencePenalty: Given(-1e39)}, {FrequencyPenalty: Given(1e39)}, {LogitBias: map[int]float64{3: 1e39}},
	} {
		if _, ok := errors.AsType[*RequestError](s.Check()); !ok {
			t.Errorf("%+v gave %v", s, s.Check())
		}
	}
}
