// Package commandline has the options of the commands that advice repeats, and formats them as command lines.
package commandline
