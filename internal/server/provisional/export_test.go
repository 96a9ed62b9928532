package provisional

var ReplayEntry = (*Service).replayEntry
