# Messages that outgrew a frame

A reply to a log copy held every unchosen entry, because L5 permits replacing entries only by a log
that ends higher. Four entries of 70 MB aborted the healthy sender. The model shows that storing a part
of such a log is safe, but only without restarts, so the receiver instead holds the parts in memory
until one ends above its own log. 400 seeds never reached that state; `message_size_test.cc` does.
