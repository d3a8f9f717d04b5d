package sweep

import (
	"fmt"
	"io"

	"github.com/kestrel-commons/kestrel/lab/uplinks"
)

// printUplinks shows what became of the uplinks at the peak, and while any chat waited.
func printUplinks(w io.Writer, ledger *uplinks.Ledger) {
	printBook(w, "at the peak", &ledger.Peak)
	printBook(w, "while any chat waited", &ledger.Waiting)
}

func printBook(w io.Writer, when string, book *uplinks.Book) {
	total := book.Total()
	if total.CapacityBytes == 0 {
		return
	}
	var fates []uplinks.Fate
	for fate := range uplinks.Fates {
		if fate <= uplinks.ToDonors || total.Bytes[fate] != 0 {
			fates = append(fates, fate)
		}
	}
	fmt.Fprintf(w, "\nUplinks %s (%.0f s), in %% of each row's capacity:\n", when, book.Seconds)
	table := newTable(w)
	fmt.Fprint(table, "\tshare of all\t")
	for _, fate := range fates {
		fmt.Fprintf(table, "%s\t", fate)
	}
	printRow := func(name string, account *uplinks.Account) {
		fmt.Fprintf(table, "\n%s\t%.1f\t", name, 100*account.CapacityBytes/total.CapacityBytes)
		for _, fate := range fates {
			fmt.Fprintf(table, "%.1f\t", 100*account.Share(fate))
		}
	}
	for class := range uplinks.Classes {
		if account := &book.Accounts[class]; account.CapacityBytes > 0 {
			printRow(class.String(), account)
		}
	}
	printRow("all", total)
	fmt.Fprintln(table)
	table.Flush()
}
