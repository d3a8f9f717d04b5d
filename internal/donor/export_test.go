package donor

// Evict lets tests give a donor orders that no honest tracker would.
var Evict = (*Donor).evict
