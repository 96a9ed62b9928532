package locks

var (
	JoinQueues       = joinQueues
	GetLeaseID       = getLeaseID
	GetQueueStanding = getQueueStanding
	ListWaitersAhead = listWaitersAhead
	EvaluateLock     = evaluateLock
	CheckFile        = (*WorkingCopy).checkFile
)
