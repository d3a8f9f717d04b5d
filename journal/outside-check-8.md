# The promises, checked from outside after 20d33b70
