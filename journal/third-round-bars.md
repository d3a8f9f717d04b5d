# The third round's bars

This page will hold every bar of the third round, with its figure and its command.
