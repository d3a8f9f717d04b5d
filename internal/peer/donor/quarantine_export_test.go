package donor

// RemoveQuarantined lets a test try the files in quarantine without running the donor.
var RemoveQuarantined = (*Donor).removeQuarantined
