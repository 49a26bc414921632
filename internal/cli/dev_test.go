package cli

import (
	"os/exec"
	"testing"
)

func TestQuoteShellWordSurvivesShell(t *testing.T) {
	for _, word := range []string{"https://127.16.0.1:18200,a", "", "two words", "it's", `$HOME "a" \ *`, "a\n"} {
		output, err := exec.Command("sh", "-c", "printf '[%s]' "+quoteShellWord(word)).Output()
		if expected := "[" + word + "]"; err != nil || string(output) != expected {
			t.Errorf("the shell printed %q, %v, expected %q", output, err, expected)
		}
	}
}
