// Package outside runs the scripts with which outside tests have shown bugs on the real programs. README.md describes them.
package outside
