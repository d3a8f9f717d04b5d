package report

import (
	"fmt"
	"strings"

	"github.com/kestrel-commons/kestrel/lab/uplinks"
)

// Uplinks holds the figures of what became of the honest uplinks.
type Uplinks struct {
	// Efficiency is zero if the run had no peak.
	Efficiency float64   `json:"efficiency"`
	AtPeak     UplinkUse `json:"uplinks_at_peak"`
	InAnyTurn  UplinkUse `json:"uplinks_in_any_turn"`
}

// UplinkUse says how the uplinks' capacity was divided among its fates, over a part of a run.
type UplinkUse struct {
	Seconds float64                       `json:"seconds"`
	Shares  map[string]float64            `json:"shares"`
	ByClass map[string]map[string]float64 `json:"shares_by_class"`
}

func uplinksOf(ledger *uplinks.Ledger) Uplinks {
	return Uplinks{Efficiency: ledger.Efficiency(), AtPeak: useOf(&ledger.Peak), InAnyTurn: useOf(&ledger.Waiting)}
}

func useOf(book *uplinks.Book) UplinkUse {
	use := UplinkUse{Seconds: book.Seconds, Shares: sharesOf(book.Total()), ByClass: map[string]map[string]float64{}}
	for class := range uplinks.Classes {
		if account := &book.Accounts[class]; account.CapacityBytes > 0 {
			use.ByClass[class.String()] = sharesOf(account)
		}
	}
	return use
}

func sharesOf(account *uplinks.Account) map[string]float64 {
	shares := map[string]float64{}
	for fate := range uplinks.Fates {
		if share := account.Share(fate); share != 0 {
			shares[fate.String()] = share
		}
	}
	return shares
}

// sentences describes the uplinks' use, for each part of the run that took any time.
func (u Uplinks) sentences() (lines []string) {
	if u.AtPeak.Seconds > 0 {
		lines = append(lines, fmt.Sprintf("efficiency %.1f%%; uplinks at the peak %v", 100*u.Efficiency, u.AtPeak))
	}
	if u.InAnyTurn.Seconds > 0 {
		lines = append(lines, fmt.Sprintf("uplinks during any turn %v", u.InAnyTurn))
	}
	return lines
}

func (u UplinkUse) String() string {
	var parts []string
	for fate := range uplinks.Fates {
		if share, ok := u.Shares[fate.String()]; ok {
			parts = append(parts, fmt.Sprintf("%s %.1f%%", fate, 100*share))
		}
	}
	return fmt.Sprintf("(%.0f s): %s", u.Seconds, strings.Join(parts, ", "))
}
