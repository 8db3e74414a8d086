# Short passes and two threads

This supersedes what [cheaper planning rounds](quick-planning.md) says of a second thread in Map.

On a virtual machine it is dear to start a thread, and to pass the interpreter between two. So threads outlive a pass, the search uses both
cores, and work that is mostly Python takes one.
