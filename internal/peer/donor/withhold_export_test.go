package donor

var WatchAnchors = (*Donor).watchAnchors
